package io.cleave.lab.command;

import io.cleave.cli.ExtraCommand;
import io.cleave.lab.os.LabException;
import io.cleave.lab.workload.WorkloadException;
import io.cleave.server.config.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;

/** A command whose own troubles are told in a sentence, not a stack trace. */
abstract class PlainCommand implements ExtraCommand, Callable<Integer> {
    /** Distinct from 1 and 3, which are verdicts on the cluster. */
    static final int COULD_NOT_RUN = 2;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    abstract int run() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
        // The libraries' notes on connections would only get in the way of the story.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.netty.util.internal.MacAddressUtil", "error");
        try {
            return run();
        } catch (LabException | WorkloadException e) {
            System.err.println("cleave: " + e.getMessage());
        } catch (IOException e) {
            System.err.println("cleave: " + e);
        }
        return COULD_NOT_RUN;
    }

    static Duration duration(String option, String text) {
        try {
            return Durations.parse(text);
        } catch (IllegalArgumentException e) {
            throw new LabException(option + " can't be '" + text + "': it must be a duration such as 250ms, 8s or 2m");
        }
    }
}
