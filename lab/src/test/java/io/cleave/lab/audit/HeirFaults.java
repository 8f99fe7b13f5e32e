package io.cleave.lab.audit;

import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Aims at the time between a new owner's first serving a partition and its having written that partition into its own log. */
final class HeirFaults {
    private static final Pattern STEP = Pattern.compile("(serves|adopted) (partition \\d+ at epoch \\d+)");
    private static final Duration PATIENCE = Duration.ofSeconds(12);

    /** What a node has logged since this began to look. */
    private static final class Watch {
        final ServerProcess node;
        final Set<String> rewriting = new HashSet<>();
        private long position;

        Watch(ServerProcess node) {
            this.node = node;
            position = node.folder().log().toFile().length();
        }

        boolean isRewriting() {
            try (RandomAccessFile log = new RandomAccessFile(node.folder().log().toFile(), "r")) {
                byte[] added = new byte[Math.toIntExact(log.length() - position)];
                log.seek(position);
                log.readFully(added);
                position += added.length;
                STEP.matcher(new String(added, StandardCharsets.ISO_8859_1))
                        .results()
                        .forEach(step -> {
                            if (step.group(1).equals("serves")) {
                                rewriting.add(step.group(2));
                            } else {
                                rewriting.remove(step.group(2));
                            }
                        });
                return !rewriting.isEmpty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final Stage stage;

    HeirFaults(Stage stage) {
        this.stage = stage;
    }

    /** For the rest of the run. It makes that time long, whatever else is played. */
    void slowEverySync() {
        stage.evidence.tell("every node's syncs take 120 ms more");
        stage.cluster.nodes().forEach(node -> node.delaySyncs(Duration.ofMillis(120)));
    }

    /** Up to four new owners in a row. At most two are away at once, so that the logs can be closed. */
    void strikeInTurn() {
        List<Watch> watches = watch();
        beginAMove();
        for (int left = stage.random.nextInt(2, 5); left > 0; left--) {
            Optional<Watch> heir = awaitAnHeir(watches);
            stage.injector.undoFaults();
            if (heir.isEmpty()) {
                return;
            }
            letItServe();
            watches = watch();
            if (stage.random.nextInt(8) == 0) {
                stage.evidence.tell(heir.get().node + " is told to stop");
                heir.get().node.stop();
            } else {
                stage.injector.strike(heir.get().node);
            }
            tellAbout(heir.get());
            if (stage.random.nextInt(4) == 0) {
                stage.injector.strike(
                        stage.random.nextBoolean()
                                ? Workers.any(stage.injector.others(heir.get().node), stage.random)
                                : Workers.any(stage.cluster.coordinators(), stage.random));
            }
        }
        Workers.rest(stage.random.nextInt(3000));
    }

    /** Up to three times in a row, so the later ones meet nodes that have just taken their own partitions back. */
    void restartEverything() {
        List<Watch> watches = watch();
        beginAMove();
        for (int left = stage.random.nextInt(1, 4); left > 0; left--) {
            Optional<Watch> heir = awaitAnHeir(watches);
            letItServe();
            stage.evidence.tell("everything is killed");
            stage.cluster.processes().forEach(ServerProcess::kill);
            heir.ifPresent(this::tellAbout);
            watches = watch();
            stage.cluster.processes().forEach(ServerProcess::start);
            List<Watch> since = watches;
            Threads.await(
                    Duration.ofSeconds(90),
                    Duration.ofMillis(5),
                    () -> since.stream().anyMatch(Watch::isRewriting));
        }
    }

    /** The drained node's disk goes as soon as the documents allow it. */
    void strikeInADrain() {
        AdminClient admin = stage.cluster.admin();
        int id = stage.random.nextInt(stage.cluster.nodes().size());
        stage.injector.awaitWhole();
        stage.evidence.tell("node-%d is drained".formatted(id));
        admin.drain(id, true);
        strikeInTurn();
        stage.injector.undoFaults();
        stage.injector.awaitDrained(id);
        ServerProcess node = stage.cluster.node(id);
        node.kill();
        node.emptyDisk();
        stage.evidence.tell(node + " is killed, and its disk is empty");
        strikeInTurn();
        stage.injector.undoFaults();
        stage.injector.await("it is undrained", () -> !admin.drain(id, false).draining());
    }

    /** With slow syncs, its first acknowledgements take about 400 ms, and before those there is nothing to lose. */
    private void letItServe() {
        Workers.rest(Workers.any(List.of(0, 150, 450, 550, 700, 900), stage.random));
    }

    private void beginAMove() {
        try {
            stage.operator.begin(stage.random, 0, false);
        } catch (AdminException refused) {
            // The operator's other orders will do as well.
        }
    }

    private List<Watch> watch() {
        return stage.cluster.nodes().stream().map(Watch::new).toList();
    }

    private Optional<Watch> awaitAnHeir(List<Watch> watches) {
        List<Watch> found = new ArrayList<>();
        Threads.await(
                PATIENCE,
                Duration.ofMillis(3),
                () -> found.addAll(watches.stream()
                        .filter(watch -> watch.isRewriting() && watch.node.isRunning() && !watch.node.isPaused())
                        .toList()));
        return found.isEmpty() ? Optional.empty() : Optional.of(Workers.any(found, stage.random));
    }

    private void tellAbout(Watch heir) {
        stage.evidence.tell(
                heir.isRewriting()
                        ? "  %s was rewriting %s".formatted(heir.node, heir.rewriting)
                        : "  %s had adopted everything".formatted(heir.node));
    }
}
