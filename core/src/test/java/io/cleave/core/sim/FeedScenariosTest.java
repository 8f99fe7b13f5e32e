package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The turns of a feed's life that random faults seldom reach. The member and the feed are on different nodes. */
class FeedScenariosTest {
    static final class Family {
        final Scenario s;
        final FeedClients clients;
        final NodeHost feedsOwner;
        final NodeHost owner;
        final PartitionRef member;

        Family(Scenario s) {
            this(s, 1);
        }

        /** The member belongs to the last of the partitions. */
        Family(Scenario s, int partitions) {
            this.s = s;
            clients = new FeedClients(s.cluster, partitions);
            feedsOwner = s.ownerOf(FeedClients.FEED.topic());
            member = IntStream.iterate(0, number -> number + 1)
                    .mapToObj(CarriedRecord::refOf)
                    .filter(ref -> s.ownerOf(ref.topic()).id() != feedsOwner.id())
                    .filter(ref -> Math.floorMod(ref.hash(), partitions) == partitions - 1)
                    .findFirst()
                    .orElseThrow();
            owner = s.ownerOf(member.topic());
        }

        static void run(Consumer<Family> script) {
            run(ClusterShape.plain(), script);
        }

        static void run(ClusterShape shape, Consumer<Family> script) {
            Scenario.idle(shape, s -> {
                Family family = new Family(s);
                family.clients.declareToAll();
                script.accept(family);
            });
        }

        Outcome append() {
            return append(1, CarriedRecord.batchOf(List.of(new CarriedRecord(0, 0, 0))));
        }

        Outcome append(int records, ByteBuffer batch) {
            Append append = new Append(
                    member, true, Append.NO_PRODUCER, -1, -1, records, 0, Append.NO_DIGEST, false, true, null, batch);
            return s.<List<Appended>>awaitAnswer(answer -> s.ownerOf(member.topic())
                            .call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)))
                    .get(0)
                    .outcome();
        }

        List<SimulatedNetwork.Packet> hold(Predicate<Message> kind) {
            List<SimulatedNetwork.Packet> held = new ArrayList<>();
            s.wire.drop(packet -> kind.test(packet.message()) && held.add(packet));
            return held;
        }

        void delayReplies(long nanos, Predicate<SimulatedNetwork.Packet> chosen) {
            Set<SimulatedNetwork.Packet> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
            s.wire.drop(packet -> {
                boolean delays =
                        packet.message() instanceof Carried.Replies && chosen.test(packet) && delayed.add(packet);
                if (delays) {
                    s.world.after(nanos, () -> s.wire.send(packet));
                }
                return delays;
            });
        }

        void refuseOffersExceptToFirstPartition() {
            s.wire.drop(packet -> {
                if (packet.message() instanceof Fed.Offers offers
                        && offers.errands().get(0).hash() != FeedClients.FEED.hash()) {
                    var refusal = new Carried.Replies(offers.id(), 0, List.of(Carried.Reply.of(Outcome.NO_SUCH_TOPIC)));
                    s.wire.send(new SimulatedNetwork.Packet(packet.to(), packet.from(), refusal));
                    return true;
                }
                return false;
            });
        }

        TopicView viewOf(PartitionRef ref) {
            List<TopicView> views = new ArrayList<>();
            NodeHost node = s.ownerOf(ref.topic());
            node.call(broker -> broker.readState(
                    Broker.NO_RING,
                    node.nanos(),
                    List.of(ref),
                    results -> views.add(results.get(0).view())));
            s.world.runFor(SECOND);
            return views.get(0);
        }

        void deleteRecordsBefore(long offset) {
            owner.call(broker ->
                    broker.deleteRecords(Broker.NO_RING, List.of(new RecordDeletion(member, offset)), results -> {}));
            s.world.runFor(SECOND);
        }

        List<FedRecord> feedAfterAWhile() {
            s.loseNothing();
            s.world.runFor(3 * SECOND);
            return clients.read();
        }
    }

    @Test
    void slowAnswersOnlyDelayTheFeed() {
        Family.run(f -> {
            f.delayReplies(3 * SECOND, packet -> true);
            for (int records = 1; records <= 3; records++) {
                f.append();
                f.s.world.runFor(40 * SECOND);
                assertThat(f.clients.read()).hasSize(records);
            }
        });
    }

    @Test
    void aSlowOwnersRecordsReachAFeedThatAFastOneKeepsBusy() {
        Family.run(f -> {
            f.delayReplies(SECOND, packet -> packet.to().equals(f.owner.address()));
            PartitionRef near = IntStream.iterate(0, number -> number + 1)
                    .mapToObj(CarriedRecord::refOf)
                    .filter(ref -> f.s.ownerOf(ref.topic()).id() == f.feedsOwner.id())
                    .findFirst()
                    .orElseThrow();
            ByteBuffer batch = CarriedRecord.batchOf(List.of(new CarriedRecord(0, 0, 0)));
            for (int turn = 0; turn < 200; turn++) {
                f.s.appendAll(f.feedsOwner, List.of(new Append(near, true, Append.NO_PRODUCER, 0, -1, 1, 0, batch)));
                if (turn == 20) {
                    f.append();
                }
                f.s.world.runFor(100 * MS);
            }
            assertThat(f.clients.read())
                    .extracting(each -> each.member().topic())
                    .containsOnlyOnce(f.member.topic());
        });
    }

    @Test
    void anOfferThatArrivesAgainAfterItHasBeenForgottenIsRefused() {
        Family.run(f -> {
            List<SimulatedNetwork.Packet> late = f.hold(Fed.Offers.class::isInstance);
            f.append();
            f.s.world.runFor(100 * MS);
            assertThat(f.feedAfterAWhile()).hasSize(1);

            assertThat(late).isNotEmpty().allSatisfy(f.s.wire::send);

            assertThat(f.feedAfterAWhile()).hasSize(1);
        });
    }

    @Test
    void aDeposedOwnerCannotVouchForWhatItsHeirHasFed() {
        // A checkpoint's write would stop it by itself.
        NodeSettings seldomWriting = new NodeSettings(Duration.ofMillis(1), 16 << 20, Duration.ofHours(1), 3);
        Family.run(ClusterShape.plain().withLimits(seldomWriting), f -> {
            f.hold(Fed.Offers.class::isInstance);
            f.append();
            f.s.world.runFor(100 * MS);
            f.s.wire.drop(packet ->
                    packet.from().equals(f.owner.address()) || packet.to().equals(f.owner.address()));
            f.s.wire.cut(f.owner.address(), SimulatedNetwork.STORE);
            f.s.wire.cut(f.owner.address(), SimulatedNetwork.LOGS);
            f.s.world.runFor(6 * SECOND);
            assertThat(f.clients.read()).hasSize(1);

            f.s.wire.drop(
                    packet -> packet.to().equals(f.owner.address()) && !(packet.message() instanceof Carried.Replies));
            f.s.world.runFor(3 * SECOND);

            assertThat(f.clients.read()).hasSize(1);
        });
    }

    @Test
    void aDeletionWaitsForTheFeedThroughAFailover() {
        Family.run(f -> {
            f.hold(Fed.Offers.class::isInstance);
            f.append();
            assertThat(f.s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.PENDING);

            f.owner.crash();
            f.s.world.runFor(5 * SECOND);

            assertThat(f.append()).isEqualTo(Outcome.NOT_OWNER);
            assertThat(f.feedAfterAWhile()).hasSize(1);
            assertThat(f.s.manage(f.s.ownerOf(f.member.topic()), TopicAction.CHECK, f.member.topic()))
                    .isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    @Test
    void aNoticeStandsForWhatExpiredUnfedButNotForWhatWasOlderThanTheFeed() {
        Scenario.idle(s -> {
            Family f = new Family(s);
            f.append();
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(2));
            s.world.runFor(15 * SECOND);
            f.clients.declareToAll();
            stallUntilExpiry(f);
            f.owner.callNow(node -> assertThat(((Node) node).feedTrouble()).contains("family._all"));

            assertThat(f.feedAfterAWhile())
                    .extracting(each -> each.contents().producer() == FedRecord.NOTICE
                            ? "gap " + each.contents().number() + " to " + each.offset()
                            : "record " + each.offset())
                    .containsExactly("record 1", "gap 2 to 3", "record 4");
        });
    }

    @Test
    void aKeptMembersRecordsComeFromItsArchive() {
        Family.run(f -> {
            f.s.cluster.askForTheGate();
            f.s.cluster.fakeLogs().expiry.start(f.s.cluster, Duration.ofSeconds(2));
            f.s.world.runFor(SECOND);
            f.s.order(
                    f.owner,
                    TopicOrder.of(TopicAction.CREATE, f.member)
                            .with(new TopicSettings(1, Map.of(TopicSetting.RETENTION_MS, -1L))));
            stallUntilExpiry(f);

            assertThat(f.s.cluster.fakeLogs().expiry.releases()).isPositive();
            assertThat(f.feedAfterAWhile()).extracting(FedRecord::offset).containsExactly(0L, 1L, 2L, 3L);
        });
    }

    @Test
    void aReceiptFromBeforeALossPassesOverNoRecord() {
        Family.run(f -> {
            f.s.ask(new OperatorRequest.AcceptLoss(0, "operator"));
            f.s.world.runFor(3 * SECOND);
            f.hold(Fed.Offers.class::isInstance);
            f.append();
            f.s.world.runFor(100 * MS);
            f.append();
            long life = f.s.order(f.owner, TopicOrder.of(TopicAction.CHECK, f.member))
                    .found()
                    .life();
            var old = new Fed.Receipt(
                    f.member.hash(), life, f.clients.family.feedPartition(0).life(), 0, 2);

            f.s.wire.send(new SimulatedNetwork.Packet(
                    f.feedsOwner.address(), f.owner.address(), new Fed.Receipts(1, List.of(old))));
            f.s.world.runFor(100 * MS);

            assertThat(f.feedAfterAWhile()).hasSize(2);
        });
    }

    @Test
    void oldRecordsThatExpireAfterTheDeclarationGetANotice() {
        Scenario.idle(s -> {
            Family f = new Family(s);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(4));
            IntStream.range(0, 10).forEach(record -> f.append());
            f.hold(Fed.Offers.class::isInstance);
            f.clients.declareToAll();
            s.world.runFor(25 * SECOND);
            assertThat(f.feedAfterAWhile()).last().matches(FedRecord::isNotice).returns(9L, FedRecord::offset);
        });
    }

    @Test
    void aDeletionWaitsThoughNoSweepHasFoundItsMember() {
        Scenario.idle(s -> {
            Family f = new Family(s);
            f.append();
            s.cluster.fakeLogs().fillDisks();
            f.hold(Fed.Offers.class::isInstance);
            f.clients.declareToAll();
            assertThat(s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.PENDING);
            s.cluster.fakeLogs().freeDisks();
            assertThat(f.feedAfterAWhile()).hasSize(1);
        });
    }

    @Test
    void aDeletionWaitsForAFeedsPartitionThatIsOnlyMissing() {
        Scenario.idle(s -> {
            Family f = new Family(s, 2);
            f.clients.declareToAll();
            f.refuseOffersExceptToFirstPartition();
            f.append();
            s.world.runFor(SECOND);
            assertThat(s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.PENDING);
            s.world.runFor(3 * SECOND);
            assertThat(f.feedAfterAWhile()).hasSize(1);
        });
    }

    @Test
    void aFeedThatIsDeclaredAgainGetsNothingThatWasDeletedMeanwhile() {
        Family.run(f -> {
            f.append();
            assertThat(f.feedAfterAWhile()).hasSize(1);
            f.s.ask(new OperatorRequest.RemoveFamily(CarriedRecord.CARRIER, "operator"));
            f.s.world.runFor(SECOND);
            f.append();
            f.append();
            InsistentClient admin = new InsistentClient(f.s.cluster);
            admin.trim(f.member, 2);
            admin.awaitAnswers();
            f.clients.declareToAll();
            assertThat(f.feedAfterAWhile()).extracting(FedRecord::offset).containsExactly(0L, 2L);
        });
    }

    @Test
    void aNewFeedGetsOnlyWhatCompactionHasLeft() {
        Scenario.idle(s -> {
            Family f = new Family(s);
            s.cluster.askForTheGate();
            s.world.runFor(SECOND);
            s.order(
                    f.owner,
                    TopicOrder.of(TopicAction.CREATE, f.member)
                            .with(new TopicSettings(
                                    1, Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.SEGMENT_BYTES, 14L))));
            f.append(
                    3,
                    ByteBuffer.wrap(KeyedBatches.encode(
                            0,
                            IntStream.range(0, 3)
                                    .mapToObj(n -> new KeyedBatches.Row(n, 1, false, n, 0))
                                    .toList())));
            s.world.runFor(3 * SECOND);
            f.clients.declareToAll();
            assertThat(f.feedAfterAWhile()).extracting(FedRecord::offset).containsExactly(2L);
        });
    }

    @Test
    void aWideFeedHasOnlyAFewOffersBuiltAtOnce() {
        Scenario.idle(s -> {
            FeedClients clients = new FeedClients(s.cluster, 256);
            InsistentClient writer = new InsistentClient(s.cluster);
            for (int member = 0; member < 400; member++) {
                writer.append(
                        new Append(
                                CarriedRecord.refOf(member),
                                true,
                                1,
                                0,
                                0,
                                1,
                                0,
                                CarriedRecord.batchOf(List.of(new CarriedRecord(0, 0, 0)))),
                        result -> {});
            }
            writer.awaitAnswers();
            FakeLogs logs = s.cluster.fakeLogs();
            long before = logs.recordsRead;
            logs.stalledReads = 1;
            clients.declareToAll();
            s.world.runFor(2 * SECOND);
            assertThat(logs.recordsRead - before).isBetween(1L, 150L);
            logs.stalledReads = 0;
            s.world.runFor(12 * SECOND);
            assertThat(clients.read()).hasSize(400);
        });
    }

    @Test
    void aMemberIsFedAndDeletedOnFullDisks() {
        Family.run(f -> {
            f.hold(Fed.Offers.class::isInstance);
            f.append();
            f.s.cluster.fakeLogs().fillDisks();
            assertThat(f.s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.PENDING);
            assertThat(f.feedAfterAWhile()).hasSize(1);
            assertThat(f.s.manage(f.owner, TopicAction.CHECK, f.member.topic())).isEqualTo(Outcome.NO_SUCH_TOPIC);
            f.s.cluster.fakeLogs().freeDisks();
        });
    }

    @Test
    void aFeedIsNotTakenUpAgainAfterAnotherHasCoveredItsMembers() {
        Family.run(f -> {
            f.s.world.runFor(SECOND);
            f.s.ask(new OperatorRequest.RemoveFamily(CarriedRecord.CARRIER, "operator"));
            f.s.ask(new OperatorRequest.AddFamily(new io.cleave.core.table.Family("fam", false, 7, 1), "operator"));
            f.s.ask(new OperatorRequest.RemoveFamily("fam", "operator"));
            assertThat(f.s.ask(new OperatorRequest.AddFamily(f.clients.family, "operator")))
                    .isInstanceOf(OperatorAnswer.Refused.class);
            assertThat(f.s.table().families()).isEmpty();
        });
    }

    @Test
    void aFeedRepeatsNothingThoughItsOwnCopyExpiredBeforeItsReceiptArrived() {
        Family.run(f -> {
            f.s.cluster.askForTheGate();
            f.s.cluster.fakeLogs().expiry.start(f.s.cluster, Duration.ofSeconds(2));
            f.hold(message -> message instanceof Fed.Receipts || message instanceof Carried.Replies);
            f.append();
            f.s.world.runFor(25 * SECOND);
            assertThat(f.s.table().rounds().hadKeptRecords())
                    .as("which would have expiry wait for a backup")
                    .isFalse();
            f.feedsOwner.crash();
            f.s.world.runFor(5 * SECOND);
            f.s.loseNothing();
            f.s.world.runFor(3 * SECOND);

            TopicView feed = f.viewOf(FeedClients.FEED);
            assertThat(feed.end()).isEqualTo(1);
            assertThat(feed).as("once its receipts have arrived").isNotInstanceOf(KeptView.class);
            // Only a member that has been fed to its end can be deleted at once.
            assertThat(f.s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aMemberIsNotUndeletedBehindItsFeed() {
        Scenario.idle(ClusterShape.plain(), s -> {
            Family f = new Family(s);
            f.append();
            TopicOrder misread = TopicOrder.toConfigure(
                    f.member, new SettingsEdit(Map.of(TopicSetting.RETENTION_BYTES, 0L), Set.of()));
            f.owner.call(broker -> broker.manage(
                    List.of(misread),
                    asked -> f.owner.call(
                            again -> again.manage(List.of(misread.withTicketFrom(asked.get(0))), done -> {}))));
            s.world.runFor(SECOND);
            f.deleteRecordsBefore(1);
            f.deleteRecordsBefore(RecordDeletion.UNDO);
            assertThat(f.viewOf(f.member).deletedBefore()).isZero();

            f.deleteRecordsBefore(1);
            f.clients.declareToAll();
            f.deleteRecordsBefore(RecordDeletion.UNDO);
            assertThat(f.viewOf(f.member).deletedBefore()).isEqualTo(1);
        });
    }

    /** The first record has been read for an offer, two more expire, and the last is new. */
    private static void stallUntilExpiry(Family f) {
        f.hold(Fed.Offers.class::isInstance);
        f.s.world.runFor(SECOND);
        f.append();
        f.s.world.runFor(100 * MS);
        f.append();
        f.append();
        f.s.world.runFor(20 * SECOND);
        f.append();
    }
}
