package io.cleave.core.sim;

import static io.cleave.core.sim.StockConnection.Answer.SERVED;
import static io.cleave.core.sim.StockScript.GROUPS_HASH;
import static io.cleave.core.sim.StockScript.ONE;
import static io.cleave.core.sim.StockScript.play;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.sim.StockConnection.Answer;
import org.junit.jupiter.api.Test;

/** Spring's and kafkajs's consumers read on only once their commit is confirmed. */
class CommitsOnFullDisksTest {
    private static final int BLOCK_BYTES = 4096;

    @Test
    void aGroupCommitsUntilItHasTakenItsShareOfTheReserve() {
        play(s -> {
            StockConnection consumer = s.gateway(1, ONE);
            Sender member = LateGroupChangesTest.joined(s, consumer);
            FakeLogs logs = s.scenario.cluster.fakeLogs();
            FakeLog log =
                    logs.log(s.scenario.table().partitionOf(GROUPS_HASH).owner().logId());
            logs.fillDisks();
            s.scenario.world.runFor(SECOND);
            int entriesBefore = log.entries.size();

            long offset = 1;
            while (offset < 10_000 && s.commit(consumer, member, offset) == SERVED) {
                offset++;
            }

            assertThat(offset).isGreaterThan(200);
            assertThat((long) BLOCK_BYTES * (log.entries.size() - entriesBefore))
                    .isLessThan(DiskUsage.UNKNOWN.reserveBytes() / 16);
            Answer beyond = s.commit(consumer, member, offset);
            KnownBug.stillShows(
                    "full-disks-stop-groups", () -> assertThat(beyond).isEqualTo(SERVED));

            logs.freeDisks();
            s.scenario.world.runFor(SECOND);
            assertThat(s.commit(consumer, member, offset)).isEqualTo(SERVED);
        });
    }

    /** A write that the disks refuse would hold up every read. */
    @Test
    void noneIsLoggedOnceOtherProgramsHaveTakenMostOfTheReserve() {
        play(s -> {
            s.commit(s.gateway(1, ONE), 1);
            FakeLogs logs = s.scenario.cluster.fakeLogs();
            logs.disks = new DiskUsage(10L << 30, 150 << 20, 1 << 30, DiskUsage.Level.FULL);
            logs.fillDisks();
            s.scenario.world.runFor(SECOND);

            assertThat(s.commit(s.gateway(1, ONE), 2)).isEqualTo(Answer.FAILED);
        });
    }

    @Test
    void noCommitMakesANewGroup() {
        play(s -> {
            s.scenario.cluster.fakeLogs().fillDisks();
            s.scenario.world.runFor(SECOND);

            assertThat(s.commit(s.gateway(1, ONE), 1)).isEqualTo(Answer.FAILED);
        });
    }
}
