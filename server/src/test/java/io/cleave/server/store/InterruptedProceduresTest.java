package io.cleave.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.LogEngine;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops each procedure before each of its calls to the store in turn, runs it again, and lets the cluster go on. Then the
 * first run wakes. Until then it has done just what a killed run would have.
 */
class InterruptedProceduresTest {
    private static final long SKIPPED = 10;
    private static final String CLUSTER = "cluster";

    private static LoneStore store;
    private static Path folder;

    enum Procedure {
        ACCEPT_LOSS,
        FORK,
        RESTORE_INTO_AN_EMPTY_STORE,
        RESTORE_INTO_A_RETIRED_STORE,
        BACKUP
    }

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        folder = temporary;
        store = new LoneStore(folder.resolve("store"));
    }

    @AfterAll
    static void stop() {
        store.close();
    }

    /** The procedures have roots of their own and mostly wait, so they run at once. */
    @Test
    void aRunThatWasOvertakenAtAnyStepHarmsNothing() {
        Arrays.stream(Procedure.values()).parallel().forEach(InterruptedProceduresTest::overtakeAtEveryStep);
    }

    private static void overtakeAtEveryStep(Procedure procedure) {
        int step = 0;
        while (overtake(procedure, step)) {
            step++;
        }
        assertThat(step).isGreaterThan(8);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTORE_INTO_AN_EMPTY_STORE", "RESTORE_INTO_A_RETIRED_STORE"})
    void aRestoreGoesOnAfterLosingTheAnswerOfAnyStep(Procedure procedure) {
        for (int step = 0; ; step++) {
            try (PausingSession session = new PausingSession("/unanswered-" + procedure + "-" + step)) {
                Consumer<StoreSession> run = prepare(procedure, session);
                session.loseAnswerOf(step);

                run.accept(session.repeatingLostCalls());

                if (!session.hasLostAnAnswer()) {
                    assertThat(step).isGreaterThan(8);
                    return;
                }
                assertThat(recordIn(session).isBarred()).as("step %d", step).isFalse();
                assertThat(new TableReader(session).load().orElseThrow().version())
                        .isEqualTo(2 + SKIPPED);
                assertThat(contents(session)).containsKey(session.root() + "/logs");
                commit(session);
            }
        }
    }

    /** The first run is stopped in its calls to either store, while a second moves the table and the cluster goes on. */
    @Test
    void aMoveThatWasOvertakenAtAnyStepHarmsNeitherStore() {
        for (boolean inTheOldStore : List.of(true, false)) {
            int step = 0;
            while (overtakeMove("/move-" + inTheOldStore + "-" + step, inTheOldStore, step)) {
                step++;
            }
            assertThat(step).isGreaterThan(4);
        }
    }

    private static boolean overtakeMove(String root, boolean inTheOldStore, int step) {
        try (PausingSession old = new PausingSession(root + "-from");
                PausingSession target = new PausingSession(root + "-to")) {
            commit(old);
            Backup backup = Backup.take(old);
            Runnable move = () -> {
                Restoration restoration = new Restoration(target, SKIPPED);
                Retirement.retire(old, backup, restoration, target.location(), true);
                restoration.restore(backup, false);
            };
            Map<String, String> afterSecondRun = new TreeMap<>();
            (inTheOldStore ? old : target).pauseBefore(step, () -> {
                if (target.clustersInStore().isEmpty()) {
                    move.run();
                }
                commit(target);
                afterSecondRun.putAll(contents(target));
            });
            try {
                move.run();
            } catch (StoreException stopped) {
                assertThat(afterSecondRun)
                        .as("it failed by itself: %s", stopped)
                        .isNotEmpty();
            }
            if (afterSecondRun.isEmpty()) {
                old.pauseBefore(-1, () -> {});
                target.pauseBefore(-1, () -> {});
                return false;
            }
            assertThat(contents(target)).as("step %d", step).isEqualTo(afterSecondRun);
            assertThat(recordIn(old).movedToRoot()).isEqualTo(target.root());
            return true;
        }
    }

    @Test
    void aSeederThatWasOvertakenAtAnyStepMakesNoSecondRing() {
        for (int step = 0; ; step++) {
            String root = "/seeding-" + step;
            try (PausingSession first = new PausingSession(root);
                    PausingSession second = new PausingSession(root)) {
                List<Table> seen = new ArrayList<>();
                first.pauseBefore(step, () -> {
                    commit(second);
                    seen.add(new TableReader(second).load().orElseThrow());
                });

                new Lease(first, "test")
                        .take()
                        .ifPresent(fence -> new TableWriter(first).write(Commits.seed(fence, "first", 4)));

                if (seen.isEmpty()) {
                    assertThat(step).isGreaterThan(3);
                    return;
                }
                assertThat(new TableReader(second).load().orElseThrow().snapshot())
                        .isEqualTo(seen.get(0).snapshot());
                assertThat(second.clustersInStore()).containsExactly(seen.get(0).clusterId());
            }
        }
    }

    /** Returns false if the procedure has fewer steps. */
    private static boolean overtake(Procedure procedure, int step) {
        String root = "/" + procedure + "-" + step;
        try (PausingSession first = new PausingSession(root);
                PausingSession second = new PausingSession(root)) {
            Consumer<StoreSession> run = prepare(procedure, second);
            Overtaking overtaking = new Overtaking(procedure, run, second);
            first.pauseBefore(step, overtaking);
            try {
                run.accept(first);
            } catch (StoreException | UncheckedIOException stopped) {
                assertThat(overtaking.table)
                        .as("it failed by itself: %s", stopped)
                        .isNotEqualTo(Table.UNSEEDED);
                assertThat(contents(second)).as("step %d", step).isEqualTo(overtaking.contents);
            }
            if (overtaking.table.version() > 0) {
                // If it had decided nothing yet, it is as good as a later run, and must have kept all that there was.
                Table table = new TableReader(second).load().orElseThrow();
                assertThat(table.snapshot().commitId())
                        .as("step %d", step)
                        .isEqualTo(overtaking.table.snapshot().commitId());
                assertThat(recordIn(second).isBarred()).as("step %d", step).isFalse();
                if (procedure == Procedure.BACKUP) {
                    assertThat(savedBackup(second).table().version()).isEqualTo(table.version());
                }
            }
            return overtaking.table.version() > 0;
        }
    }

    /** The second run, and a commit of the cluster that follows it. */
    private static final class Overtaking implements Runnable {
        private final Procedure procedure;
        private final Consumer<StoreSession> run;
        private final StoreSession session;
        Table table = Table.UNSEEDED;
        Map<String, String> contents = Map.of();

        Overtaking(Procedure procedure, Consumer<StoreSession> run, StoreSession session) {
            this.procedure = procedure;
            this.run = run;
            this.session = session;
        }

        @Override
        public void run() {
            run.accept(session);
            assertThat(recordIn(session).isBarred()).isFalse();
            commit(session);
            if (procedure == Procedure.BACKUP) {
                run.accept(session);
            }
            table = new TableReader(session).load().orElseThrow();
            assertThat(table.clusterId()).isEqualTo(procedure == Procedure.FORK ? "staging" : CLUSTER);
            contents = contents(session);
            assertThat(contents).containsKey(session.root() + "/logs");
        }
    }

    private static Consumer<StoreSession> prepare(Procedure procedure, StoreSession session) {
        commit(session);
        commit(session);
        session.createPath(session.root() + "/logs");
        Backup backup = Backup.take(session);
        StoreLocation here = session.location();
        if (procedure == Procedure.RESTORE_INTO_AN_EMPTY_STORE) {
            session.call(client -> ZKUtil.deleteRecursive(client, session.root(), 100));
        } else if (procedure == Procedure.RESTORE_INTO_A_RETIRED_STORE) {
            StoreRecord.Stored stored = StoreRecord.read(session, CLUSTER, null).orElseThrow();
            StoreRecord.replace(session, stored, stored.value().retiredFor(new StoreLocation(here.members(), "/away")));
        }
        return switch (procedure) {
            case ACCEPT_LOSS -> own -> new NewEpoch(own, SKIPPED).acceptLoss();
            case FORK ->
                own -> {
                    if (own.clustersInStore().contains(CLUSTER)) {
                        new NewEpoch(own, SKIPPED).fork(CLUSTER, "staging");
                    }
                };
            case RESTORE_INTO_AN_EMPTY_STORE, RESTORE_INTO_A_RETIRED_STORE ->
                own -> {
                    Restoration restoration = new Restoration(own, SKIPPED);
                    restoration.checkAllowed(backup);
                    Retirement.retire(own, backup, restoration, here, false);
                    restoration.restore(backup, true);
                };
            case BACKUP -> InterruptedProceduresTest::saveBackup;
        };
    }

    private static void commit(StoreSession session) {
        Lease lease = new Lease(session, "test");
        long fence = lease.take().orElseThrow();
        Table before = new TableReader(session).load().orElse(Table.UNSEEDED);
        assertThat(new TableWriter(session)
                        .write(
                                before.version() == 0
                                        ? Commits.seed(fence, CLUSTER, 4)
                                        : Commits.leadAfter(before, fence)))
                .isEqualTo(TableWriter.Verdict.COMMITTED);
        lease.release(fence);
    }

    private static StoreRecord recordIn(StoreSession session) {
        assertThat(session.clustersInStore()).hasSize(1);
        return StoreRecord.read(session, session.clustersInStore().get(0), null)
                .orElseThrow()
                .value();
    }

    private static void saveBackup(StoreSession session) {
        try {
            BackupFile.save(folder.resolve(session.root().substring(1)), LogEngine.chainsInBackups(), () -> {
                Backup taken = Backup.take(session);
                // One more step, so that a run is also stopped between reading the store and replacing the file.
                session.catchUp();
                return taken;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Backup savedBackup(StoreSession session) {
        try {
            return Disk.load(folder.resolve(session.root().substring(1)), Backup.FORMAT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The record's version is left out, since a late backup may write the same record again. */
    private static Map<String, String> contents(StoreSession session) {
        return session.call(client -> {
            Map<String, String> found = new TreeMap<>();
            for (String path : ZKUtil.listSubTreeBFS(client, session.root())) {
                Stat stat = new Stat();
                String data = Arrays.toString(client.getData(path, false, stat));
                found.put(path, path.contains(Layout.MARKER) ? data : data + " at version " + stat.getVersion());
            }
            return found;
        });
    }

    private static final class PausingSession extends StoreSession {
        private int callsLeft = -1;
        private int answersLeft = -1;
        private Runnable meanwhile = () -> {};

        PausingSession(String root) {
            super(new Config(Map.of("store.members", store.address(), "store.root", root)));
            awaitConnection(Duration.ofSeconds(60));
        }

        void pauseBefore(int call, Runnable action) {
            callsLeft = call;
            meanwhile = action;
        }

        void loseAnswerOf(int call) {
            answersLeft = call;
        }

        /** From now on it loses none. */
        boolean hasLostAnAnswer() {
            boolean lost = answersLeft < 0;
            answersLeft = -1;
            return lost;
        }

        @Override
        <T> T call(Operation<T> operation) {
            if (callsLeft-- == 0) {
                meanwhile.run();
            }
            return super.call(client -> {
                T answer = operation.on(client);
                if (answersLeft-- == 0) {
                    throw new KeeperException.ConnectionLossException();
                }
                return answer;
            });
        }
    }
}
