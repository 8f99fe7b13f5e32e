package io.cleave.cli.split;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.PolicyView;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "policy",
        description = "Steers how the cluster relieves slow and full nodes, and merges what has cooled.")
public final class PolicyCommands {
    @Command(name = "show", description = "Shows the policy, what it has done, and why it does or doesn't act now.")
    void show(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().policy(), policy -> rules(policy) + reasoning(policy));
    }

    @Command(
            name = "on",
            description = "Turns the policy on, as it is in a new cluster, and replaces its limits.",
            sortOptions = false,
            footer = "%nExample:%n  cleave policy on --split-above 20000")
    void on(
            @Option(
                            names = "--split-above",
                            paramLabel = "N",
                            description =
                                    "Also splits a partition, or relieves a node, with more load or appends a second than this. Default: no limit.")
                    int splitAbove,
            @Option(
                            names = "--merge-below",
                            paramLabel = "N",
                            description =
                                    "The same for two cold neighbours together, or 0 never to merge. Default: a quarter of the above.")
                    @Nullable
                    Integer mergeBelow,
            @Option(names = "--window", paramLabel = "TIME", description = "How long it must stay hot. Default: 10s.")
                    @Nullable
                    String window,
            @Option(
                            names = "--cooldown",
                            paramLabel = "TIME",
                            description = "How long they must stay cold, and the rest after an abort. Default: 5m.")
                    @Nullable
                    String cooldown,
            @Option(names = "--at-once", paramLabel = "N", description = "The most changes open at a time. Default: 2.")
                    @Nullable
                    Integer atOnce,
            @Mixin Terminal terminal) {
        PolicyOrder order = new PolicyOrder(
                splitAbove,
                mergeBelow,
                window == null ? null : terminal.duration(window).toMillis(),
                cooldown == null ? null : terminal.duration(cooldown).toMillis(),
                atOnce,
                splitAbove == 0 ? Boolean.TRUE : null);
        terminal.show(terminal.connect().setPolicy(order), PolicyCommands::rules);
    }

    @Command(name = "off", description = "Turns the policy off. What it has started carries on, and can be aborted.")
    void off(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().setPolicy(PolicyOrder.OFF), PolicyCommands::rules);
    }

    @Command(name = "pin", description = "Keeps the policy and the rebalancer from changing a partition.")
    void pin(@Parameters(paramLabel = "PARTITION", description = "Its id.") long partition, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().pin(partition, true), PolicyCommands::rules);
    }

    @Command(name = "unpin", description = "Lets them change it again.")
    void unpin(
            @Parameters(paramLabel = "PARTITION", description = "Its id.") long partition, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().pin(partition, false), PolicyCommands::rules);
    }

    private static String rules(PolicyView policy) {
        return limits(policy)
                + (policy.pinned().isEmpty()
                        ? ""
                        : policy.pinned().stream()
                                .map(String::valueOf)
                                .collect(Collectors.joining(", ", "\nPinned partitions: ", "")));
    }

    private static String limits(PolicyView policy) {
        if (!policy.enabled()) {
            return "The policy is off: nothing is split or merged unless somebody asks.";
        }
        if (policy.splitAbove() == 0) {
            return "The policy is on: slow and full nodes lose load, and what it has split is merged once it has cooled.";
        }
        String merging = policy.mergeBelow() == 0
                ? "never"
                : "neighbours below a load of %s for %d s"
                        .formatted(Columns.grouped(policy.mergeBelow()), policy.cooldownMs() / 1000);
        return """
                The policy is on, with at most %d changes at once.
                  splits  partitions above a load of %s for %d s
                  merges  %s""".formatted(policy.atOnce(), Columns.grouped(policy.splitAbove()), policy.windowMs() / 1000, merging);
    }

    private static String reasoning(PolicyView policy) {
        String now = policy.reasons().stream().map(reason -> "\n  - " + reason).collect(Collectors.joining());
        String deeds = new Columns<Overview.Deed>()
                .text("WHEN", deed -> Instant.ofEpochMilli(deed.atMs()).truncatedTo(ChronoUnit.SECONDS))
                .text("WHAT IT DID", Overview.Deed::what)
                .of(policy.deeds());
        return (now.isEmpty() ? "" : "\n\nNow:" + now) + (policy.deeds().isEmpty() ? "" : "\n\n" + deeds);
    }
}
