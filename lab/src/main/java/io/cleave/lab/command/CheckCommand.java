package io.cleave.lab.command;

import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.os.LabException;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.Gathering;
import io.cleave.lab.run.PartResult;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Put together the results of `cleave lab part`, and report and exit as `cleave lab run` does.",
        footer = {"%nExample:", "  cleave lab check big.yaml gathered/ --report big.json --fault restart_all:45-67.5"})
final class CheckCommand extends PlainCommand {
    static final String DEFAULT_SKEW = "100ms";
    static final String SKEW = "How far apart two machines' clocks may be. Default: " + DEFAULT_SKEW + ".";

    private static final Pattern FAULT = Pattern.compile("(\\w+):(\\d+(?:\\.\\d+)?)(?:-(\\d+(?:\\.\\d+)?))?");

    @Parameters(index = "0", paramLabel = "FILE", description = "The workload that the parts ran.")
    Path file;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "DIR",
            description = "Folders to search for " + PartResult.FILE + ".")
    List<Path> folders;

    @Option(
            names = "--report",
            required = true,
            paramLabel = "OUT.json",
            description = "OUT.html and OUT.svg go beside it.")
    Path report;

    @Option(
            names = "--fault",
            paramLabel = "NAME:FROM[-UNTIL]",
            description = "A fault made from outside, in seconds from the clock's start."
                    + " If it is called restart_all, recovery counts from its end. Default: the parts' own restarts.")
    List<String> faults = new ArrayList<>();

    @Option(names = "--skew", defaultValue = DEFAULT_SKEW, description = SKEW)
    String skew;

    @Override
    int run() throws IOException {
        List<PartResult> parts = new ArrayList<>();
        for (Path folder : folders) {
            try (Stream<Path> tree = Files.walk(folder)) {
                tree.filter(path -> path.endsWith(PartResult.FILE))
                        .map(PartResult::read)
                        .forEach(parts::add);
            }
        }
        Gathering gathering = new Gathering(Workload.read(file), parts);
        if (!gathering.missing().isEmpty()) {
            System.out.println(
                    "WARNING: no results from parts " + gathering.missing() + ", so their servers' CPU isn't counted");
        }
        Report result = gathering.report(
                faults.stream()
                        .map(fault -> happening(fault, gathering.clockStart()))
                        .toList(),
                duration("--skew", skew));
        result.write(report);
        System.out.println(result.summary().stripTrailing());
        return result.exitCode();
    }

    private static Happening happening(String fault, long clockStart) {
        Matcher given = FAULT.matcher(fault);
        if (!given.matches()) {
            throw new LabException("--fault can't be '" + fault + "': it must be like cut:45-53.5");
        }
        Function<String, Long> moment = seconds -> clockStart + (long) (Double.parseDouble(seconds) * LabClock.SECOND);
        long until = given.group(3) == null ? RunRecord.NEVER : moment.apply(given.group(3));
        return new Happening(given.group(1), "from outside", true, moment.apply(given.group(2)), until);
    }
}
