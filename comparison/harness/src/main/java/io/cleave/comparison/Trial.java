package io.cleave.comparison;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One run against a peer, on the timetable of cleave.yaml. Its figures have the names that Cleave's lab gives them. */
public final class Trial {
    private static final int STEADY_SECONDS = 10;
    private static final int WINDOW_TAIL_SECONDS = 30;

    private final Peer peer;
    private final Path folder;
    private final int topics;
    private final int warmup;
    private final Servers servers;
    private final Audit audit;
    private final Traffic traffic;

    private Trial(Peer peer, Path folder, int topics, int rate, int warmup) {
        this.peer = peer;
        this.folder = folder;
        this.topics = topics;
        this.warmup = warmup;
        servers = new Servers(folder);
        audit = new Audit(topics);
        traffic = new Traffic(peer, audit, topics, rate);
    }

    /** Takes FOLDER TOPICS RATE WARMUP_SECONDS, and ends the process, since the clients' threads would keep it up. */
    public static void runAndExit(Peer peer, String[] args) {
        try {
            Path folder = Path.of(args[0]).toAbsolutePath();
            new Trial(peer, folder, Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]))
                    .run();
            System.exit(0);
        } catch (Exception | LinkageError e) {
            e.printStackTrace();
            System.exit(2);
        }
    }

    private void run() throws Exception {
        say("starting");
        peer.start(servers, topics);
        say("writing one append to each topic");
        CompletableFuture.allOf(IntStream.range(0, topics)
                        .mapToObj(topic -> peer.append(topic, audit.nextPayload(topic)))
                        .toArray(CompletableFuture[]::new))
                .get(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        say("warming up");
        moveUnderTraffic();
        say("reading back");
        peer.readBack(audit);
        report("read_back", audit.readBack());
        report("duplicated", audit.duplicated());
        report("ok", audit.isClean());
        say("finished");
    }

    private void moveUnderTraffic() throws Exception {
        traffic.start();
        traffic.sleepUntilSecond(warmup);
        Duration cpuBefore = servers.cpuUsed();
        int command = warmup + STEADY_SECONDS;
        traffic.sleepUntilSecond(command);
        say("moving half the topics");
        int moved = peer.moveHalf();
        double done = traffic.secondsSinceStart();
        say("moved");
        int end = (int) Math.ceil(done) + WINDOW_TAIL_SECONDS;
        traffic.endAt(end);
        Duration cpu = servers.cpuUsed().minus(cpuBefore);
        Await.until("every append is answered", traffic::isAnswered);

        report("before_p99_ms", traffic.worstMillis(warmup, command, 99));
        report("worst_second_p99_ms", traffic.worstMillis(command, end, 99));
        report("worst_wait_ms", traffic.worstMillis(command, end, 100));
        report("split_s", done - command);
        report("topics_moved", moved);
        report("server_cores", cpu.toMillis() / 1000.0 / (end - warmup));
        report("acknowledged", topics + traffic.acknowledged());
        report("refused", traffic.failed());
        writeSeconds(command, end);
    }

    private void writeSeconds(int command, int end) throws IOException {
        List<String> lines = new ArrayList<>(List.of("seconds_after_command,p50_ms,p99_ms,worst_ms"));
        for (int at = 0; at < end; at++) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%d,%.1f,%.1f,%.1f",
                    at - command,
                    traffic.millis(at, 50),
                    traffic.millis(at, 99),
                    traffic.millis(at, 100)));
        }
        Files.write(folder.resolve("seconds.csv"), lines);
    }

    private static void report(String figure, Object value) {
        System.out.printf(Locale.ROOT, value instanceof Double ? "\"%s\" : %.1f%n" : "\"%s\" : %s%n", figure, value);
    }

    private static void say(String step) {
        System.out.printf("%tT %s%n", LocalTime.now(), step);
    }
}
