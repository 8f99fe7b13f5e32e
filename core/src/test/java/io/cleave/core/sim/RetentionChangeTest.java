package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.OperatorRequest.SetRetention;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster's retention changes, and the owner of a topic hears of the commit only much later. */
class RetentionChangeTest {
    /** A host's live reader takes the topics with even hashes for the traffic's. */
    private static final PartitionRef TOPIC = IntStream.range(0, 100)
            .mapToObj(i -> PartitionRef.named("an-hour-" + i))
            .filter(ref -> ref.hash() % 2 != 0)
            .findFirst()
            .orElseThrow();

    private static final long HOUR_MS = 3_600_000;

    @Test
    void aTopicsLongerRetentionHoldsWhenTheClustersIsShortened() {
        Scenario.idle(s -> {
            append(s);
            assertThat(keepForAnHour(s)).isEqualTo(Outcome.OK);
            keepNewsFromTheOwner(s);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(1));
            assertThat(startAfter(15, s)).isZero();
        });
    }

    @Test
    void anOwnerConfirmsATopicsRetentionOnlyOnceItKnowsTheClusters() {
        Scenario.idle(s -> {
            keepNewsFromTheOwner(s);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(1));
            append(s);
            assertThat(keepForAnHour(s)).isEqualTo(Outcome.NOT_OWNER);
            assertThat(startAfter(15, s)).isOne();
            assertThat(s.table().rounds().gated())
                    .as("a gate that no topic needs")
                    .isFalse();

            s.await("the setting is confirmed", () -> keepForAnHour(s) == Outcome.OK);
            append(s);
            assertThat(startAfter(15, s)).isOne();
        });
    }

    @Test
    void aTopicsLongerRetentionHoldsFromTheRaiseToLevelThree() {
        Scenario.idle(ClusterShape.plain().foundedAt(FormatLevel.SECOND), s -> {
            append(s);
            assertThat(keepForAnHour(s)).isEqualTo(Outcome.OK);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(10));
            s.world.runFor(4 * SECOND);
            keepNewsFromTheOwner(s);
            assertThat(s.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.THIRD, "operator")))
                    .isInstanceOf(OperatorAnswer.OfFormatLevel.class);
            assertThat(startAfter(20, s)).isZero();
        });
    }

    @Test
    void anOwnerDoesNotTrimByARetentionThatHasBeenLengthened() {
        Scenario.idle(s -> {
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(6));
            s.ask(new SetRetention(null, null, 1000L, false, "operator"));
            append(s);
            s.world.runFor(2 * SECOND);
            s.cluster.store.observe((before, commit) -> {
                if (commit.who().equals("late")) {
                    keepNewsFromTheOwner(s, before.version());
                }
            });
            assertThat(s.ask(new SetRetention(HOUR_MS, null, false, "late")))
                    .isInstanceOf(OperatorAnswer.OfRetention.class);
            assertThat(startAfter(30, s)).isZero();
        });
    }

    @Test
    void anOwnerDeletesNothingByAFamilysSettingsThatHaveBeenChanged() {
        Scenario.idle(s -> {
            Family family = new Family("an-hour-", false);
            s.ask(new OperatorRequest.AddFamily(family, 6000L, 1000L, true, "operator"));
            append(s);
            s.world.runFor(2 * SECOND);
            s.cluster.store.observe((before, commit) -> {
                if (commit.who().equals("late")) {
                    keepNewsFromTheOwner(s, before.version());
                }
            });
            assertThat(s.ask(new OperatorRequest.AddFamily(family, HOUR_MS, null, false, "late")))
                    .isInstanceOf(OperatorAnswer.OfFamilies.class);
            assertThat(startAfter(30, s)).isZero();
        });
    }

    @Test
    void aFamilysRetentionHoldsWhenTheClustersIsShortened() {
        Scenario.idle(s -> {
            s.ask(new OperatorRequest.AddFamily(new Family("an-hour-", false), HOUR_MS, null, true, "operator"));
            append(s);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(1));
            assertThat(startAfter(15, s)).isZero();
        });
    }

    @Test
    void aTopicThatCannotBeSecuredStillLosesItsOldRecords() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            FakeLogs logs = s.cluster.fakeLogs();
            logs.expiry.start(s.cluster, Duration.ofSeconds(6));
            // Enough for a node of the index, which securing must read.
            int records = 40;
            for (int record = 0; record < records; record++) {
                append(s);
                s.world.runFor(SECOND / 15);
            }
            logs.unreadable.add(s.partitionOf(TOPIC.topic()).owner().logId());
            s.ask(new OperatorRequest.AddFamily(new Family("an-hour-", false), 8000L, null, false, "operator"));
            long start = startAfter(12, s);
            logs.unreadable.clear();

            assertThat(start).isPositive();
            assertThat(startAfter(20, s)).isEqualTo(records);
        });
    }

    @Test
    void aTopicsFirstRetentionRunsFromThenOnUnderAReclaimAgeToo() {
        Scenario.idle(s -> {
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(64));
            s.ask(new SetRetention(null, null, 32_000L, false, "operator"));
            append(s);
            s.world.runFor(20 * SECOND);

            new ScriptedKeptTopic(s, TOPIC.topic()).configure(Map.of(TopicSetting.RETENTION_MS, 10_000L));

            assertThat(startAfter(9, s)).isZero();
            assertThat(startAfter(5, s)).isOne();
        });
    }

    @Test
    void aFeedsLeftoverArchiveCountsAsKeptUnderASizeLimit() {
        FeedScenariosTest.Family.run(f -> {
            f.s.cluster.fakeLogs().expiry.start(f.s.cluster, Duration.ofHours(1));
            f.s.ask(new SetRetention(null, null, 1000L, false, "operator"));
            f.append();
            f.s.world.runFor(8 * SECOND);
            assertThat(f.s.delete(f.owner, f.member.topic())).isEqualTo(Outcome.OK);
            f.s.world.runFor(3 * SECOND);
            long keptBytes = f.s.cluster.leader().overview().expiry().keptBytes();

            f.s.ask(new SetRetention(null, 1L << 30, Retention.AUTOMATIC, true, "operator"));
            f.s.world.runFor(4 * SECOND);

            assertThat(f.s.cluster.leader().overview().expiry().keptBytes())
                    .isPositive()
                    .isEqualTo(keptBytes);
        });
    }

    @Test
    void onlyTheOperatorCanDoWithoutAnOwnersAnswer() {
        Scenario.idle(s -> {
            append(s);
            NodeHost owner = s.ownerOf(TOPIC.topic());
            s.wire.drop(packet ->
                    packet.from().equals(owner.address()) && packet.message() instanceof Control.RetentionPledge);
            assertThat(s.ask(new SetRetention(1000L, null, true, "operator")))
                    .isInstanceOfSatisfying(
                            OperatorAnswer.Refused.class,
                            no -> assertThat(no.message()).contains("node " + owner.id()));
            assertThat(s.table().retention()).isEqualTo(Retention.DEFAULT);
            s.await("the owner takes settings again", () -> keepForAnHour(s) == Outcome.OK);

            s.ask(new SetRetention(1000L, null, null, true, true, "operator"));
            assertThat(s.table().retention().ageMs()).isEqualTo(1000);
        });
    }

    @Test
    void aTrialOfAKeptTopicLeavesTheGateOff() {
        Scenario.idle(s -> {
            TopicSettings longLived = new TopicSettings(1, Map.of(TopicSetting.RETENTION_MS, 1000 * HOUR_MS));
            TopicOrder trial = new TopicOrder(TopicAction.PREPARE_PARTITION, TOPIC, 1, 0, longLived);
            assertThat(s.order(s.ownerOf(TOPIC.topic()), trial).outcome()).isEqualTo(Outcome.OK);
            TopicOrder question = new TopicOrder(TopicAction.CREATE, TOPIC, 1, TopicOrder.WANTS_TICKET, longLived);
            assertThat(s.order(s.ownerOf(TOPIC.topic()), question).outcome()).isEqualTo(Outcome.NEEDS_TICKET);
            s.world.runFor(3 * SECOND);

            assertThat(s.table().rounds().gated()).isFalse();
        });
    }

    private static void keepNewsFromTheOwner(Scenario s) {
        s.await(
                "the owner is up to date",
                () -> s.ownerOf(TOPIC.topic()).table().version() == s.table().version());
        keepNewsFromTheOwner(s, s.table().version());
    }

    /** The answers to its heartbeats still come, but they are old ones, so it doesn't notice. */
    private static void keepNewsFromTheOwner(Scenario s, long knownVersion) {
        NodeHost owner = s.ownerOf(TOPIC.topic());
        s.wire.drop(packet -> {
            if (!packet.to().equals(owner.address())) {
                return false;
            }
            if (packet.message() instanceof Control.LookAt look && look.version() > knownVersion) {
                var old = new Control.LookAt(
                        look.fence(), knownVersion, look.nodeTimeoutMs(), look.meanAppends(), look.slowNodes());
                s.wire.send(new SimulatedNetwork.Packet(packet.from(), packet.to(), old));
                return true;
            }
            return packet.message() instanceof Gossip;
        });
    }

    private static void append(Scenario s) {
        var row = new KeptRecords(s.world, TOPIC.topic()).add(0, false);
        ByteBuffer batch = ByteBuffer.wrap(KeyedBatches.encode(0, List.of(row)));
        Append append = new Append(TOPIC, true, Append.NO_PRODUCER, 0, -1, 1, row.timestamp(), batch);
        List<Appended> stored = s.awaitAnswer(answer ->
                s.ownerOf(TOPIC.topic()).call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
        assertThat(stored.get(0).outcome()).isEqualTo(Outcome.OK);
    }

    private static Outcome keepForAnHour(Scenario s) {
        NodeHost owner = s.ownerOf(TOPIC.topic());
        TopicOrder edit =
                TopicOrder.toConfigure(TOPIC, new SettingsEdit(Map.of(TopicSetting.RETENTION_MS, HOUR_MS), Set.of()));
        return s.order(owner, edit.withTicketFrom(s.order(owner, edit))).outcome();
    }

    private static long startAfter(int seconds, Scenario s) {
        s.world.runFor(seconds * SECOND);
        s.loseNothing();
        NodeHost owner = s.ownerOf(TOPIC.topic());
        TopicStateResult seen = s.awaitAnswer(answer -> owner.call(broker -> broker.readState(
                Broker.NO_RING, owner.nanos(), List.of(TOPIC), results -> answer.accept(results.get(0)))));
        return Objects.requireNonNull(seen.view())
                .start(s.cluster.fakeLogs().unexpired())
                .join();
    }
}
