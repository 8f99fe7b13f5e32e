package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.MemberRules;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What members take from their carrier and their family. */
class FamilySettingsTest {
    private static final long HOUR_MS = 3_600_000;
    private static final String PREFIX = CarriedRecord.CARRIER;

    /** A host's live reader takes the topics with even hashes for the traffic's. */
    private static final int MEMBER_NUMBER = IntStream.range(0, 100)
            .filter(number -> CarriedRecord.refOf(number).hash() % 2 != 0)
            .findFirst()
            .orElseThrow();

    private static final PartitionRef MEMBER = CarriedRecord.refOf(MEMBER_NUMBER);

    @Test
    void membersKeepRecordsForAsLongAsTheirCarrierEverHas() {
        Scenario.idle(s -> {
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(2));
            createCarrier(PREFIX, HOUR_MS, s);
            carry(0, s).awaitAnswers();
            assertThat(startAfter(10, s)).isZero();

            new ScriptedKeptTopic(s, PREFIX).configure(Map.of(TopicSetting.RETENTION_MS, 1000L));
            assertThat(startAfter(10, s)).isZero();
            s.delete(s.ownerOf(PREFIX), PREFIX);
            assertThat(startAfter(10, s)).isZero();

            assertThat(s.ask(new OperatorRequest.RemoveFamily(PREFIX, "operator")))
                    .isInstanceOf(OperatorAnswer.Refused.class);
            s.ask(new OperatorRequest.RemoveFamily(PREFIX, true, "operator"));
            assertThat(startAfter(10, s)).isOne();
        });
    }

    @Test
    void aCarrierWithAShortRetentionTakesNothingFromItsMembers() {
        Scenario.idle(s -> {
            createCarrier(PREFIX, 1000, s);
            carry(0, s).awaitAnswers();

            assertThat(startAfter(10, s)).isZero();
        });
    }

    @Test
    void anEarlierCarrierIsFollowedFromTheRaiseOn() {
        Scenario.idle(ClusterShape.plain().foundedAt(FormatLevel.SIXTH), s -> {
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(8));
            createCarrier(PREFIX, -1, s);
            s.world.runFor(5 * SECOND);
            carry(0, s).awaitAnswers();
            assertThat(s.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.SEVENTH, "operator")))
                    .isInstanceOf(OperatorAnswer.OfFormatLevel.class);

            assertThat(startAfter(30, s)).isZero();
        });
    }

    @Test
    void aFamilysRetentionComesBeforeItsCarriersOnceThatIsConfirmed() {
        Scenario.idle(s -> {
            createCarrier(PREFIX, -1, s);
            carry(0, s).awaitAnswers();
            s.world.runFor(SECOND);
            var unconfirmed = new OperatorRequest.AddFamily(new Family(PREFIX, false), 4000L, null, false, "operator");
            assertThat(s.ask(unconfirmed)).isInstanceOf(OperatorAnswer.Refused.class);

            declare(4000L, null, s);

            assertThat(startAfter(10, s)).isOne();
            assertThat(startAfter(10, s))
                    .as("nobody has asked for its deletion")
                    .isOne();
        });
    }

    @Test
    void aCarrierWhoseRetentionCannotBeNotedIsRefused() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            for (int i = 0; i < Family.MAX_NOTED_CARRIERS; i++) {
                createCarrier("other" + i + ".", 1000, s);
            }
            s.world.runFor(60 * SECOND);
            assertThat(s.order(s.ownerOf(PREFIX), creation(PREFIX, -1)).outcome())
                    .isEqualTo(Outcome.TOO_MANY_CARRIERS);

            s.ask(new OperatorRequest.AddFamily(new Family(PREFIX, true), "operator"));
            s.world.runFor(SECOND);
            createCarrier(PREFIX, -1, s);
            s.await("it is noted", () -> MemberRules.of(s.table()).longestMs() == Family.Members.FOR_EVER);
        });
    }

    @Test
    void anEmptyMemberGoesAfterItsTimeUnlessItHasSettings() {
        Scenario.idle(s -> {
            declare(2000L, 10_000L, s);
            createCarrier(PREFIX, HOUR_MS, s);
            PartitionRef configured = PartitionRef.named(PREFIX + "configured");
            TopicSettings own = new TopicSettings(1, Map.of(TopicSetting.RETENTION_MS, HOUR_MS));
            s.order(
                    s.ownerOf(configured.topic()),
                    TopicOrder.of(TopicAction.CREATE, configured).with(own));
            carry(0, s).awaitAnswers();

            assertThat(startAfter(11, s)).isOne();
            carry(1, s).awaitAnswers();
            assertThat(startAfter(11, s)).isEqualTo(2);
            s.world.runFor(10 * SECOND);

            assertThat(look(MEMBER, s).outcome()).isEqualTo(Outcome.NO_SUCH_TOPIC);
            assertThat(look(configured, s).outcome()).isEqualTo(Outcome.OK);
            assertThat(look(PartitionRef.named(PREFIX), s).outcome()).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void anEmptyMemberWaitsForTheRecordThatItHasPromisedToTake() {
        Scenario.idle(s -> {
            declare(1000L, 1000L, s);
            createCarrier(PREFIX, HOUR_MS, s);
            s.wire.drop(packet -> packet.message() instanceof Carried.Errands message
                    && message.errands().stream()
                            .anyMatch(errand -> !errand.pieces().isEmpty()));
            InsistentClient producer = carry(0, s);
            s.world.runFor(15 * SECOND);
            s.loseNothing();
            producer.awaitAnswers();

            assertThat(s.cluster.fakeLogs().everStored(MEMBER.hash())).hasSize(1);
            s.world.runFor(15 * SECOND);
            assertThat(look(MEMBER, s).outcome()).isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    private static void declare(@Nullable Long retentionMs, @Nullable Long deleteEmptyAfterMs, Scenario s) {
        var order = new OperatorRequest.AddFamily(
                new Family(PREFIX, false), retentionMs, deleteEmptyAfterMs, true, "operator");
        assertThat(s.ask(order)).isInstanceOf(OperatorAnswer.OfFamilies.class);
    }

    private static TopicOrder creation(String carrier, long retentionMs) {
        return TopicOrder.of(TopicAction.CREATE, PartitionRef.named(carrier))
                .with(new TopicSettings(1, Map.of(TopicSetting.CARRIER, 1L, TopicSetting.RETENTION_MS, retentionMs)));
    }

    private static void createCarrier(String name, long retentionMs, Scenario s) {
        s.await(
                "the carrier is created",
                () -> s.order(s.ownerOf(name), creation(name, retentionMs)).outcome() == Outcome.OK);
    }

    private static InsistentClient carry(int sequence, Scenario s) {
        InsistentClient producer = new InsistentClient(s.cluster);
        var batch = CarriedRecord.batchOf(List.of(new CarriedRecord(MEMBER_NUMBER, 0, sequence)));
        producer.append(new Append(PartitionRef.named(PREFIX), false, 0, 0, sequence, 1, 0, batch), result -> {});
        return producer;
    }

    private static TopicStateResult look(PartitionRef topic, Scenario s) {
        return s.awaitAnswer(answer -> new InsistentClient(s.cluster).look(topic, answer));
    }

    private static long startAfter(int seconds, Scenario s) {
        s.world.runFor(seconds * SECOND);
        TopicView view = Objects.requireNonNull(look(MEMBER, s).view());
        return view.start(s.cluster.fakeLogs().unexpired()).join();
    }
}
