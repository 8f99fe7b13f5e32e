package io.cleave.lab.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The threads of all nodes that an append can pass through, and what they had spent at one moment. Linux only. */
record PathThreads(List<Long> ids, long allocatedBytes, long sleepsAwayFromTheDisk) {
    private static final Pattern THREAD = Pattern.compile(
            "(?m)^\"(node|kafka-io|log-write|bookie-io|bookie-sync)[-0-9]*\".* allocated=(\\d+)([BKMG]).* nid=(\\w+)");
    private static final Pattern SLEEPS = Pattern.compile("(?m)^voluntary_ctxt_switches:\\s+(\\d+)");
    private static final Pattern CALL = Pattern.compile("(?m)^\\d+ +(\\w+)\\(");

    static PathThreads of(LocalCluster cluster) throws IOException {
        List<Long> ids = new ArrayList<>();
        long allocated = 0;
        long sleeps = 0;
        for (ServerProcess node : cluster.nodes()) {
            for (Matcher thread = THREAD.matcher(dumpOf(node)); thread.find(); ) {
                long id = Long.decode(thread.group(4));
                ids.add(id);
                allocated += Long.parseLong(thread.group(2)) << (10 * "BKMG".indexOf(thread.group(3)));
                Matcher slept = SLEEPS.matcher(statusOf(id));
                assertThat(slept.find()).isTrue();
                // How often a sync sleeps is up to the file system.
                sleeps += thread.group(1).equals("bookie-sync") ? 0 : Long.parseLong(slept.group(1));
            }
        }
        assertThat(ids).hasSizeGreaterThanOrEqualTo(3 * cluster.nodes().size());
        return new PathThreads(ids, allocated, sleeps);
    }

    /** How often they make each system call during that work. */
    Map<String, Integer> callsDuring(Runnable work, Path trace) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Needs.program("strace", "strace"), "-qq", "-e", "raw=all", "-o", trace.toString()));
        ids.forEach(id -> command.add("--attach=" + id));
        Process tracer = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            for (long id : ids) {
                await().until(() -> statusOf(id).contains("TracerPid:\t" + tracer.pid()));
            }
            work.run();
        } finally {
            tracer.destroy();
            tracer.waitFor();
        }
        Map<String, Integer> calls = new TreeMap<>();
        CALL.matcher(Files.readString(trace)).results().forEach(call -> calls.merge(call.group(1), 1, Integer::sum));
        return calls;
    }

    private static String statusOf(long thread) throws IOException {
        return Files.readString(Path.of("/proc/%d/task/%d/status".formatted(thread, thread)));
    }

    private static String dumpOf(ServerProcess node) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process asking = new ProcessBuilder(jcmd, Long.toString(node.pid()), "Thread.print", "-e").start();
        return new String(asking.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
}
