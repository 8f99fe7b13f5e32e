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

/** One run of a system, on the timetable of cleave.yaml. Its figures have the names that Cleave's lab gives them. */
public final class Trial {
    /** Whether it measures consecutive transactions, and moves nothing. */
    public static final boolean IS_OF_TRANSACTIONS = Boolean.getBoolean("transactions");

    private static final int STEADY_SECONDS = 5;
    private static final int WINDOW_TAIL_SECONDS = 5;
    private static final int RECOVERY_SECONDS = 5;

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
            Trial trial = new Trial(
                    peer, folder, Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
            trial.run();
            System.exit(trial.audit.isClean() ? 0 : 1);
        } catch (Exception | LinkageError e) {
            e.printStackTrace();
            System.exit(2);
        }
    }

    private void run() throws Exception {
        say("starting");
        peer.start(servers, topics);
        if (IS_OF_TRANSACTIONS) {
            peer.transact(audit, Duration.ofSeconds(warmup)).forEach(Trial::report);
        } else {
            moveAndReadBack();
        }
        report("read_back", audit.readBack());
        report("duplicated", audit.duplicated());
        report("ok", audit.isClean());
        say("finished");
    }

    private void moveAndReadBack() throws Exception {
        say("writing one append to each topic");
        CompletableFuture.allOf(IntStream.range(0, topics)
                        .mapToObj(topic -> peer.append(topic, audit.nextPayload(topic)))
                        .toArray(CompletableFuture[]::new))
                .get(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        say("warming up");
        moveUnderTraffic().forEach(this::report);
        report("acknowledged", topics + traffic.acknowledged());
        report("refused", traffic.failed());
        say("reading back");
        peer.readBack(audit);
    }

    /** One move's seconds, counted from the start of the traffic, and the servers' CPU time from steady to end. */
    private record Window(String move, int moved, int steady, int command, double done, int end, Duration cpu) {}

    private List<Window> moveUnderTraffic() throws Exception {
        List<Window> windows = new ArrayList<>();
        traffic.start();
        int steady = warmup;
        for (Move move : peer.moves()) {
            Window window = measure(move, steady);
            windows.add(window);
            steady = window.end() + RECOVERY_SECONDS;
        }
        int end = windows.get(windows.size() - 1).end() + 1;
        traffic.endAt(end);
        Await.until("every append is answered", traffic::isAnswered);
        writeSeconds(windows.get(0).command(), end);
        return windows;
    }

    private Window measure(Move move, int steady) throws Exception {
        traffic.sleepUntilSecond(steady);
        Duration cpuBefore = servers.cpuUsed();
        int command = steady + STEADY_SECONDS;
        traffic.sleepUntilSecond(command);
        say("starting the " + move.name());
        int moved = move.command().call();
        double done = traffic.secondsSinceStart();
        say("moved");
        int end = (int) Math.ceil(done) + WINDOW_TAIL_SECONDS;
        traffic.sleepUntilSecond(end);
        Duration cpu = servers.cpuUsed().minus(cpuBefore);
        return new Window(move.name(), moved, steady, command, done, end, cpu);
    }

    private void report(Window window) {
        report("move", window.move());
        report("before_p50_ms", traffic.worstMillis(window.steady(), window.command(), 50));
        report("before_p99_ms", traffic.worstMillis(window.steady(), window.command(), 99));
        report("worst_second_p99_ms", traffic.worstMillis(window.command(), window.end(), 99));
        report("worst_wait_ms", traffic.worstMillis(window.command(), window.end(), 100));
        report("split_s", window.done() - window.command());
        report("topics_moved", window.moved());
        report("server_cores", window.cpu().toMillis() / 1000.0 / (window.end() - window.steady()));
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
        String text = value instanceof Double number ? String.format(Locale.ROOT, "%.2f", number) : value.toString();
        System.out.printf("\"%s\" : %s%n", figure, text);
    }

    private static void say(String step) {
        System.out.printf("%tT %s%n", LocalTime.now(), step);
    }
}
