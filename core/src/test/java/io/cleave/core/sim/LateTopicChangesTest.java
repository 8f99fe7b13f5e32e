package io.cleave.core.sim;

import static io.cleave.core.sim.StockConnection.Answer.MISSING;
import static io.cleave.core.sim.StockConnection.Answer.REFUSED;
import static io.cleave.core.sim.StockConnection.Answer.SERVED;
import static io.cleave.core.sim.StockScript.ONE;
import static io.cleave.core.sim.StockScript.OTHER;
import static io.cleave.core.sim.StockScript.TOPIC;
import static io.cleave.core.sim.StockScript.TOPICS_HASH;
import static io.cleave.core.sim.StockScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicMemory;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a stock client's changes to a topic its owner refuses as late, and which it must serve. */
class LateTopicChangesTest {
    @Test
    void anotherClientsEditOrDeletionCostsNothing() {
        play(s -> {
            StockConnection old = s.node(0, ONE);
            s.edit(s.node(1, OTHER), 2);
            assertThat(s.edit(old, 1)).isEqualTo(SERVED);

            s.delete(s.node(0, OTHER));
            assertThat(s.create(old, 1)).isEqualTo(SERVED);
        });
    }

    @Test
    void aYoungerConnectionOvertakesAtTheSameNodeAndAtAnyGateway() {
        play(s -> {
            List<StockConnection> overtaken = List.of(s.node(0, ONE), s.gateway(1, ONE), s.gateway(2, ONE));
            StockConnection elsewhere = s.node(1, ONE);
            s.edit(s.node(0, ONE), 2);
            s.edit(s.gateway(1, ONE), 3);

            assertThat(overtaken).allMatch(old -> s.edit(old, 1) == REFUSED);
            assertThat(s.edit(elsewhere, 1)).isEqualTo(SERVED);
        });
    }

    @Test
    void aValueMayBeSetBackOverTheConnectionThatChangedItButNotAfterAnybodyElsesEdit() {
        play(s -> {
            StockConnection healthy = s.node(0, ONE);
            s.edit(s.node(1, ONE), 1);
            assertThat(List.of(s.edit(healthy, 2), s.edit(healthy, 1))).containsOnly(SERVED);

            s.edit(s.node(0, OTHER), 3);
            assertThat(s.edit(healthy, 1)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aRepeatOverAnOlderConnectionStopsAnEditAlsoAfterEveryNodeHasRestarted() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            List<StockConnection> held = List.of(s.gateway(1, ONE), s.gateway(2, ONE));
            assertThat(List.of(1, 2, 1, 2)).allMatch(days -> s.edit(older, days) == SERVED);
            s.restartOneByOne();

            assertThat(held).allMatch(each -> s.edit(each, 1) == REFUSED);
            assertThat(s.edit(s.gateway(2, ONE), 1)).isEqualTo(SERVED);
        });
    }

    @Test
    void soDoesADirectClientsAtTheSameNode() {
        play(s -> {
            StockConnection older = s.node(0, ONE);
            StockConnection held = s.node(0, ONE);
            assertThat(List.of(s.edit(older, 1), s.edit(older, 2))).containsOnly(SERVED);

            assertThat(s.edit(held, 1)).isEqualTo(REFUSED);
        });
    }

    @Test
    void anEditThatHasItsTicketYieldsToOneThatFollowsItsRepeat() {
        play(s -> {
            StockConnection slow = s.node((s.ownerOf(TOPICS_HASH) + 1) % 5, ONE);
            StockConnection.Answer[] answer = {SERVED};
            slow.edit(TOPIC, TopicSetting.RETENTION_MS, 86_400_000, late -> answer[0] = late);
            NodeHost front = Objects.requireNonNull(slow.node);
            s.scenario.await("the ticket is on its way", () -> slow.orders() == 1);
            front.pause();
            s.edit(s.node(s.ownerOf(TOPICS_HASH), ONE), 1);
            s.edit(s.node(s.ownerOf(TOPICS_HASH), OTHER), 2);
            front.resume();

            s.scenario.await("it is refused", () -> answer[0] == REFUSED);
        });
    }

    @Test
    void aRepeatThatFoundNoTopicProtectsTheNextOne() {
        play(s -> {
            s.delete(s.node(0, OTHER));
            List<StockConnection> held = List.of(s.gateway(1, ONE), s.gateway(1, ONE), s.gateway(1, ONE));
            StockConnection repeats = s.node(s.ownerOf(TOPICS_HASH), ONE);
            assertThat(List.of(s.edit(repeats, 1), s.grow(repeats), s.trim(repeats, 0, 1)))
                    .containsOnly(MISSING);
            s.failOver(TOPICS_HASH);
            s.create(s.node(0, OTHER), 1);
            s.append(0);

            assertThat(List.of(s.edit(held.get(0), 1), s.grow(held.get(1)), s.trim(held.get(2), 0, 1)))
                    .containsOnly(REFUSED);
        });
    }

    @Test
    void aRepeatedCreationRevivesNoTopicAfterCheckpointsAndAMove() {
        play(s -> {
            StockConnection held = s.node(0, ONE);
            s.create(s.node(1, ONE), 1);
            s.delete(s.node(0, OTHER));
            s.scenario.world.runFor(3 * ClusterShape.CHECKPOINT_AGE.toNanos());
            s.move(TOPICS_HASH, (s.ownerOf(TOPICS_HASH) + 1) % 5);

            assertThat(s.create(held, 1)).isEqualTo(REFUSED);
            assertThat(s.scenario.manage(s.scenario.ownerOf(TOPIC), TopicAction.CHECK, TOPIC))
                    .isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    @Test
    void aClientsDeletionOvertakesItsOlderChangesAtEveryPartition() {
        play(s -> {
            s.grow(s.node(0, OTHER));
            StockConnection held = s.gateway(1, ONE);
            assertThat(List.of(s.delete(s.gateway(1, ONE)), s.create(s.node(0, OTHER), 2)))
                    .containsOnly(SERVED);
            s.append(1);

            assertThat(s.trim(held, 1, 1)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aRepeatOverAnOlderConnectionStopsADeletionToTheEnd() {
        play(s -> {
            int owner = s.ownerOf(TOPICS_HASH);
            StockConnection older = s.node(owner, ONE);
            List<StockConnection> held = List.of(s.node(owner, ONE), s.gateway(1, ONE));
            assertThat(s.trimAll(older)).isEqualTo(SERVED);
            s.append(0);

            assertThat(held).allMatch(each -> s.trimAll(each) == REFUSED);
            assertThat(s.trimAll(older)).isEqualTo(SERVED);
        });
    }

    @Test
    void aMoveCostsAClientThatIsConnectedToTheNewOwnerNothingUnlessTheTopicHasBeenThereBefore() {
        play(s -> {
            int first = s.ownerOf(TOPICS_HASH);
            int second = (first + 1) % 5;
            StockConnection atFirst = s.node(first, ONE);
            StockConnection atSecond = s.node(second, ONE);
            s.trimAll(atFirst);
            s.append(0);
            s.move(TOPICS_HASH, second);
            assertThat(s.trimAll(atSecond)).isEqualTo(SERVED);

            StockConnection neverRepeated = s.node(first, OTHER);
            s.append(0);
            s.move(TOPICS_HASH, first);
            assertThat(List.of(s.trimAll(atFirst), s.trimAll(neverRepeated))).containsOnly(REFUSED);
            assertThat(s.trimAll(s.node(first, ONE))).isEqualTo(SERVED);
        });
    }

    @Test
    void whatAClientDidBeforeItConnectedCostsItNothingAfterAFailoverOrAMove() {
        play(s -> {
            StockConnection earlier = s.gateway(1, ONE);
            assertThat(List.of(s.edit(earlier, 1), s.edit(earlier, 2), s.trimAll(earlier)))
                    .containsOnly(SERVED);
            s.append(0);
            StockConnection atTheSameGateway = s.gateway(1, ONE);
            s.failOver(TOPICS_HASH);
            assertThat(List.of(s.edit(atTheSameGateway, 1), s.trimAll(atTheSameGateway)))
                    .containsOnly(SERVED);

            s.append(0);
            s.scenario.world.runFor(10 * World.SECOND);
            StockConnection atAnother = s.gateway(2, ONE);
            s.move(TOPICS_HASH, (s.ownerOf(TOPICS_HASH) + 1) % 5);
            assertThat(List.of(s.edit(atAnother, 2), s.trimAll(atAnother))).containsOnly(SERVED);
        });
    }

    @Test
    void aFloodOfEditsHidesNoRepeatAndRefusesNobodyElse() {
        play(s -> {
            StockConnection held = s.node(0, ONE);
            StockConnection bystander = s.node(0, 3);
            s.edit(s.node(1, ONE), 1);
            StockConnection busy = s.node(2, OTHER);
            for (int days = 2; days < 300; days++) {
                assertThat(List.of(s.edit(busy, days), s.edit(s.node(2, 4), days)))
                        .containsOnly(SERVED);
            }

            assertThat(s.edit(held, 1)).isEqualTo(REFUSED);
            assertThat(s.edit(bystander, 1)).isEqualTo(SERVED);
        });
    }

    @Test
    void aRepeatThatFoundTooFewRecordsProtectsThoseThatComeNext() {
        play(s -> {
            StockConnection held = s.gateway(1, ONE);
            s.trim(s.gateway(1, ONE), 0, 1);
            s.append(0);

            assertThat(s.trim(held, 0, 1)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aFloodOfMissingNamesTakesLittleMemoryHidesNoRepeatAndRefusesNobodyElse() {
        ClusterShape plain = ClusterShape.plain();
        TopicMemory memory = new TopicMemory(2 << 20);
        play(plain.withLimits(plain.limits().withMemory(memory)), s -> {
            long flooder = ClientConnection.clientKey(1, 1);
            StockConnection held = s.gateway(1, flooder);
            StockConnection bystander = s.gateway(1, ClientConnection.clientKey(2, 1));
            StockConnection busy = s.gateway(1, flooder);
            s.delete(s.node(0, OTHER));
            assertThat(s.edit(busy, 1)).isEqualTo(MISSING);
            s.scenario.wire.drop(packet -> {
                if (packet.message() instanceof Control.Heartbeat beat) {
                    assertThat(beat.loads()).allMatch(load -> load.heapBytes() < memory.limitBytes() / 8);
                }
                return false;
            });
            for (int i = 0; i < 20_000; i++) {
                busy.trim(PartitionRef.named("missing/" + i), 1, answer -> {});
            }
            s.scenario.world.runFor(3 * ClusterShape.CHECKPOINT_AGE.toNanos());

            assertThat(s.create(bystander, 1)).isEqualTo(SERVED);
            assertThat(s.edit(held, 1)).isEqualTo(REFUSED);
            assertThat(s.edit(busy, 1)).isEqualTo(SERVED);
        });
    }

    @Test
    void aRestartJustAfterTheLevelIsRaisedHidesNoRepeat() {
        play(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            StockConnection held = s.gateway(1, ONE);
            s.trimAll(s.gateway(1, ONE));
            s.append(0);
            s.scenario.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.SECOND, "operator"));
            assertThat(s.scenario.table().formatLevel()).isEqualTo(FormatLevel.SECOND);
            s.failOver(TOPICS_HASH);

            assertThat(s.trimAll(held)).isEqualTo(REFUSED);
        });
    }

    @Test
    void atTheFirstLevelAMoveCostsAHealthyClientNothingUnlessItsSourceKeptNoRecords() {
        play(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            StockConnection held = s.gateway(1, ONE);
            StockConnection healthy = s.gateway(1, ONE);
            s.edit(healthy, 2);
            s.move(TOPICS_HASH, (s.ownerOf(TOPICS_HASH) + 1) % 5);
            assertThat(List.of(s.edit(held, 1), s.edit(healthy, 3))).containsExactly(REFUSED, SERVED);

            s.scenario.wire.drop(packet -> {
                if (packet.message() instanceof Handover.Chunk chunk && chunk.recordedForNanos() != 0) {
                    var asOfOld = new Handover.Chunk(
                            chunk.id(), chunk.through(), chunk.stamp(), chunk.count(), chunk.topics());
                    s.scenario.wire.send(new SimulatedNetwork.Packet(packet.from(), packet.to(), asOfOld));
                    return true;
                }
                return false;
            });
            s.move(TOPICS_HASH, (s.ownerOf(TOPICS_HASH) + 1) % 5);
            assertThat(s.edit(held, 1)).isEqualTo(REFUSED);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "failover", "both, after checkpoints"})
    void aRepeatThatAFloodLeftNoRoomForStillCountsAtTheNextOwner(String change) {
        ClusterShape plain = ClusterShape.plain();
        play(plain.withLimits(plain.limits().withMemory(new TopicMemory(2 << 20))), s -> {
            StockConnection held = s.gateway(1, ONE);
            StockConnection flooder = s.gateway(1, ClientConnection.clientKey(1, 1));
            String name = s.scenario.spareTopicIn(s.scenario.partitionOf(TOPIC).range());
            for (int i = 0; i < 5000; i++) {
                flooder.trim(PartitionRef.named("missing/" + i), 1, answer -> {});
            }
            StockConnection repeats = s.gateway(1, ONE);
            Consumer<Consumer<StockConnection.Answer>> repeat =
                    answer -> repeats.edit(name, TopicSetting.RETENTION_MS, 1000, answer);
            assertThat(s.scenario.awaitAnswer(repeat)).isEqualTo(MISSING);
            if (!change.equals("failover")) {
                s.move(TOPICS_HASH, (s.ownerOf(TOPICS_HASH) + 1) % 5);
            }
            s.scenario.world.runFor(change.startsWith("both") ? 3 * ClusterShape.CHECKPOINT_AGE.toNanos() : 0);
            if (!change.equals("move")) {
                s.failOver(TOPICS_HASH);
            }
            s.scenario.manage(s.scenario.ownerOf(name), TopicAction.CREATE, name);

            Consumer<Consumer<StockConnection.Answer>> late =
                    answer -> held.edit(name, TopicSetting.RETENTION_MS, 1000, answer);
            assertThat(s.scenario.awaitAnswer(late)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aRestartOfAllNodesStopsAGatewaysChangeThatNobodyRepeated() {
        play(s -> {
            StockConnection trimmer = s.gateway(1, ONE);
            StockConnection editor = s.gateway(1, ONE);
            s.append(0);
            s.restartEverything();

            assertThat(s.trimAll(trimmer)).isEqualTo(REFUSED);
            assertThat(s.edit(editor, 1)).isEqualTo(REFUSED);
            assertThat(s.trimAll(s.gateway(1, ONE))).isEqualTo(SERVED);
        });
    }

    /** The client sent it before the second append and gave up. To the owner it is a new request. */
    @Test
    void aDeletionToTheEndThatNobodyRepeatedHidesNoLaterRecord() {
        play(s -> {
            s.append(0);
            StockConnection held = s.gateway(1, ONE);
            s.append(0);
            s.trimAll(held);

            long start = s.startOf(0);

            KnownBug.stillShows(
                    "late-request-without-a-trace", () -> assertThat(start).isLessThan(2));
        });
    }

    @Test
    void aRestartOfAllNodesCostsAGatewaysHealthyClientNothing() {
        play(s -> {
            StockConnection healthy = s.gateway(1, ONE);
            s.restartEverything();
            StockConnection.Answer first = s.edit(healthy, 1);

            KnownBug.stillShows(
                    "admin-refused-after-failover", () -> assertThat(first).isEqualTo(SERVED));
        });
    }

    @Test
    void aRestartOfOneNodeAfterAnotherCostsAGatewaysHealthyClientNothing() {
        play(s -> {
            StockConnection healthy = s.gateway(1, ONE);
            s.append(0);
            s.restartOneByOne();

            assertThat(List.of(s.trimAll(healthy), s.edit(healthy, 1))).containsOnly(SERVED);
        });
    }
}
