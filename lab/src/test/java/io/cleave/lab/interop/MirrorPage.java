package io.cleave.lab.interop;

import io.cleave.lab.command.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** MirrorMaker with the settings that a page of the manual gives. */
record MirrorPage(Path settings) {
    /** @param own lines that take precedence */
    static MirrorPage read(String page, Path folder, String... own) throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(Path.of("../docs/operating", page)));
        lines.removeIf(line -> !line.matches(" {4,}\\S+ = .*"));
        // This only shortens the wait for its notes.
        lines.add("offset.flush.interval.ms = 1000");
        lines.addAll(List.of(own));
        return new MirrorPage(Files.write(folder.resolve("mirror.properties"), lines));
    }

    Service start() throws IOException {
        return Service.java(
                settings.resolveSibling("mirror.log"),
                "connect",
                "org.apache.kafka.connect.mirror.MirrorMaker",
                settings.toString());
    }

    static Invocation run(Site site, String command) throws Exception {
        return Invocation.of((command + " --timeout 60s --bootstrap " + site.servers).split(" ", -1));
    }
}
