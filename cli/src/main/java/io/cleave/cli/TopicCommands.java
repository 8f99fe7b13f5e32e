package io.cleave.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "topic", description = "Finds topics on the ring.")
final class TopicCommands {
    @Command(
            name = "locate",
            description = "Says which partition and node a topic's name falls to, whether or not the topic exists.",
            footer = "%nExample:%n  cleave topic locate orders/eu")
    void locate(@Parameters(paramLabel = "NAME") String name, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().locate(name), location -> """
                hash       %s
                partition  %d (%s), in ring version %d
                node       %d, at %s""".formatted(
                        location.hash(),
                        location.partition().id(),
                        Columns.word(location.partition().state()),
                        location.ringVersion(),
                        location.partition().owner(),
                        location.kafka()));
    }
}
