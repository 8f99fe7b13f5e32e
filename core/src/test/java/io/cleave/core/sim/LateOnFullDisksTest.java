package io.cleave.core.sim;

import static io.cleave.core.sim.StockConnection.Answer.REFUSED;
import static io.cleave.core.sim.StockConnection.Answer.SERVED;
import static io.cleave.core.sim.StockScript.GROUP;
import static io.cleave.core.sim.StockScript.GROUPS_HASH;
import static io.cleave.core.sim.StockScript.ONE;
import static io.cleave.core.sim.StockScript.OTHER;
import static io.cleave.core.sim.StockScript.TOPICS_HASH;
import static io.cleave.core.sim.StockScript.play;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a client asks for while the disks are full stops its held requests, as it does while they have room. */
class LateOnFullDisksTest {
    enum Meanwhile {
        NOTHING,
        MOVE,
        FAILOVER,
        RESTART
    }

    @ParameterizedTest
    @EnumSource
    void aCommitThatChangesNothingStopsAnOlderOne(Meanwhile meanwhile) {
        play(s -> {
            s.commit(s.gateway(1, ONE), 5);
            StockConnection held = s.gateway(1, ONE);
            onFullDisks(s, () -> assertThat(s.commit(s.gateway(1, ONE), 5)).isEqualTo(SERVED));
            pass(s, meanwhile, GROUPS_HASH);

            assertThat(s.commit(held, 9)).isEqualTo(REFUSED);
            assertThat(s.commit(s.gateway(1, ONE), 9)).isEqualTo(SERVED);
        });
    }

    @ParameterizedTest
    @EnumSource
    void theDeletionOfAMissingGroupSparesALaterOne(Meanwhile meanwhile) {
        play(s -> {
            StockConnection held = s.gateway(1, ONE);
            onFullDisks(s, () -> isDeletionServed(s, s.gateway(1, ONE)));
            pass(s, meanwhile, GROUPS_HASH);
            assertThat(s.commit(s.gateway(1, OTHER), 7)).isEqualTo(SERVED);

            assertThat(isDeletionServed(s, held)).isFalse();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedDeletionOfRecordsSparesLaterOnes(Meanwhile meanwhile) {
        play(s -> {
            StockConnection held = s.gateway(1, ONE);
            onFullDisks(s, () -> s.trimAll(s.gateway(1, ONE)));
            pass(s, meanwhile, TOPICS_HASH);
            s.append(0);

            assertThat(s.trimAll(held)).isEqualTo(REFUSED);
            assertThat(s.startOf(0)).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aRepeatedCreationBringsNoDeletedTopicBack(Meanwhile meanwhile) {
        play(s -> {
            StockConnection held = s.gateway(1, ONE);
            onFullDisks(s, () -> s.create(s.gateway(1, ONE), 1));
            pass(s, meanwhile, TOPICS_HASH);
            assertThat(s.delete(s.gateway(1, OTHER))).isEqualTo(SERVED);

            assertThat(s.create(held, 1)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aClientThatKeepsAskingTakesOneEntryOfTheReserve() {
        play(s -> {
            s.commit(s.gateway(1, ONE), 5);
            long logId = s.scenario.table().partitionOf(GROUPS_HASH).owner().logId();
            onFullDisks(s, () -> {
                long before = s.scenario.cluster.fakeLogs().log(logId).entries.size();
                for (int i = 0; i < 20; i++) {
                    s.commit(s.gateway(1, ONE), 5);
                }
                assertThat(s.scenario.cluster.fakeLogs().log(logId).entries.size() - before)
                        .isLessThanOrEqualTo(2);
            });
        });
    }

    private static void onFullDisks(StockScript s, Runnable requests) {
        s.scenario.cluster.fakeLogs().fillDisks();
        s.scenario.world.runFor(SECOND / 10);
        requests.run();
        s.scenario.cluster.fakeLogs().freeDisks();
    }

    private static void pass(StockScript s, Meanwhile meanwhile, long hash) {
        switch (meanwhile) {
            case NOTHING -> s.scenario.world.runFor(SECOND);
            case MOVE -> s.move(hash, (s.ownerOf(hash) + 1) % 5);
            case FAILOVER -> s.failOver(hash);
            case RESTART -> s.restartOneByOne();
        }
    }

    private static boolean isDeletionServed(StockScript s, StockConnection over) {
        return LateGroupChangesTest.ask(s, over, new GroupRequest.Delete(GROUP)).isPresent();
    }
}
