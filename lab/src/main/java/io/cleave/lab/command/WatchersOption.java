package io.cleave.lab.command;

import io.cleave.lab.os.LabException;
import picocli.CommandLine.Option;

/** How many operators watch a run. */
final class WatchersOption {
    private static final int MOST = 64;

    @Option(
            names = "--watchers",
            paramLabel = "N",
            description =
                    "Keep N consoles polling all their views, and the metrics being scraped, throughout. Default: none.")
    int watchers;

    int count() {
        if (watchers < 0 || watchers > MOST) {
            throw new LabException("--watchers is from 0 to " + MOST + ", not " + watchers);
        }
        return watchers;
    }
}
