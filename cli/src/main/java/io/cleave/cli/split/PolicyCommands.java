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

@Command(name = "policy", description = "Lets the cluster split what stays hot and merge what stays cold by itself.")
public final class PolicyCommands {
    @Command(name = "show", description = "Shows the policy, what it has done, and why it does or doesn't act now.")
    void show(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().policy(), policy -> rules(policy) + reasoning(policy));
    }

    @Command(
            name = "on",
            description = "Turns the policy on, or replaces its limits.",
            sortOptions = false,
            footer = "%nExample:%n  cleave policy on --split-above 20000")
    void on(
            @Option(
                            names = "--split-above",
                            required = true,
                            paramLabel = "N",
                            description =
                                    "The load, or the appends a second, above which a partition or a node is hot.")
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
                atOnce);
        terminal.show(terminal.connect().setPolicy(order), PolicyCommands::rules);
    }

    @Command(name = "off", description = "Turns the policy off. What it has started carries on, and can be aborted.")
    void off(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().setPolicy(PolicyOrder.OFF), PolicyCommands::rules);
    }

    private static String rules(PolicyView policy) {
        if (!policy.enabled()) {
            return "The policy is off: nothing is split or merged unless somebody asks.";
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
