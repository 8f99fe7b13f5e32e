package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.order.OtherNodes;
import io.cleave.server.kafka.order.Precedence;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which changes a node refuses as possibly late. Each client here is one connection. */
class PrecedenceTest {
    private static final String JAVA = "apache-kafka-java";
    private static final String PYTHON = "kafka-python";

    private final Precedence here = new Precedence(OtherNodes.NONE);
    private final Precedence elsewhere = new Precedence(this::tellHere);

    /** Java's AdminClient shows a refusal too if it has {@code retries=0}. */
    @Test
    void anotherClientsEditOrDeletionCostsAJavaClientNothing() {
        Asker old = new Asker(here, JAVA, "one");
        new Asker(elsewhere, JAVA, "two").isServed(edit("t", 2));
        assertThat(old.isServed(edit("t", 1))).isTrue();

        elsewhere.deleting(List.of("t")).join();
        assertThat(old.isServed(creation("t"))).isTrue();
    }

    @Test
    void aValueMayBeSetBackOverTheConnectionThatChangedIt() {
        Asker healthy = new Asker(here, PYTHON, "one");
        new Asker(elsewhere, PYTHON, "one").isServed(edit("t", 1));

        assertThat(healthy.isServed(edit("t", 2))).isTrue();
        assertThat(healthy.isServed(edit("t", 1))).isTrue();
    }

    @Test
    void butNotOverAnotherOrAfterAnybodyElsesEdit() {
        Asker one = new Asker(here, PYTHON, "one");
        Asker older = new Asker(here, PYTHON, "two");
        for (String topic : List.of("t", "u", "v", "w")) {
            new Asker(elsewhere, PYTHON, "one").isServed(edit(topic, 1));
        }
        List.of("t", "u", "v").forEach(topic -> one.isServed(edit(topic, 2)));
        older.isServed(edit("t", 3));
        new Asker(elsewhere, PYTHON, "two").isServed(edit("u", 3));
        new Asker(elsewhere, PYTHON, "one").isServed(edit("v", 1));
        older.isServed(edit("w", 2));

        assertThat(List.of("t", "u", "v", "w")).noneMatch(topic -> one.isServed(edit(topic, 1)));
    }

    @Test
    void anEditThatIsUnderWayYieldsToOneThatFollowsItsRepeat() {
        Asker slow = new Asker(here, PYTHON, "one");
        assertThat(slow.isServed(edit("t", 1))).isTrue();
        new Asker(elsewhere, PYTHON, "one").isServed(edit("t", 1));
        new Asker(here, PYTHON, "two").isServed(edit("t", 2));

        assertThat(slow.mayGoOn()).isFalse();
    }

    @Test
    void aGatewaysClientMayRepeatAnEditOverAnOlderConnection() {
        Asker older = Asker.throughGateway(here, 1, 120);
        for (int value : List.of(1, 2, 1, 2)) {
            assertThat(older.isServed(edit("t", value))).isTrue();
        }

        assertThat(Asker.throughGateway(here, 2, 60).isServed(edit("t", 1))).isFalse();
        assertThat(Asker.throughGateway(here, 3, 0).isServed(edit("t", 1))).isTrue();
    }

    @Test
    void soMayADirectClientAtTheSameNode() {
        Asker older = new Asker(here, PYTHON, "one");
        Asker held = new Asker(here, PYTHON, "one");
        assertThat(older.isServed(edit("t", 1)) && older.isServed(edit("t", 2))).isTrue();
        boolean served = held.isServed(edit("t", 1));

        KnownBug.stillShows(
                "late-request-without-a-trace", () -> assertThat(served).isFalse());
    }

    @Test
    void aRepeatThatFoundNoTopicProtectsTheNextOne() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker repeat = new Asker(elsewhere, PYTHON, "one");
        repeat.isServed(edit("t", 1));
        repeat.last().lateness().foundMissing(List.of("t")).join();

        assertThat(old.isServed(edit("t", 1))).isFalse();
    }

    @Test
    void aCommitIsNotTakenForATopicThatWasDeletedSinceItsConnectionBegan() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker aboutAnotherTopic = new Asker(here, PYTHON, "two");
        elsewhere.deleting(List.of("t")).join();

        assertThat(old.isServed(commit("t", "first"))).isFalse();
        assertThat(aboutAnotherTopic.isServed(commit("u", "second"))).isTrue();
    }

    @Test
    void aConsumerThatMissedTheDeletionCommitsNoOldOffset() {
        elsewhere.deleting(List.of("t")).join();
        boolean served = new Asker(here, JAVA, "one").isServed(commit("t", "member"));

        KnownBug.stillShows("commit-reaches-new-topic", () -> assertThat(served).isFalse());
    }

    /** kafkajs doesn't repeat a commit that is refused. */
    @Test
    void aConsumerThatHasReadTheNewTopicCanCommitOnItsOldConnection() {
        Asker old = new Asker(here, "kafkajs", "one");
        elsewhere.deleting(List.of("t")).join();
        boolean served = old.isServed(commit("t", "member"));

        KnownBug.stillShows("kafkajs-commit-dropped", () -> assertThat(served).isTrue());
    }

    @Test
    void lateMetadataCreatesNoDeletedTopic() {
        Asker old = new Asker(here, JAVA, "one");
        elsewhere.deleting(List.of("t")).join();
        boolean served = old.isServed(new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("t"))));

        KnownBug.stillShows(
                "late-request-without-a-trace", () -> assertThat(served).isFalse());
    }

    @Test
    void anEditWaitsUntilTheOtherNodesHaveHeardOfIt() {
        CompletableFuture<Boolean> heard = new CompletableFuture<>();
        Asker repeat = new Asker(new Precedence(news -> heard), JAVA, "one");
        assertThat(repeat.isServed(edit("t", 1))).isFalse();

        heard.complete(true);
        assertThat(repeat.mayGoOn()).isTrue();
    }

    @Test
    void anEditIsRefusedIfANodeNeverHearsOfIt() {
        Precedence cutOff = new Precedence(news -> CompletableFuture.completedFuture(false));
        assertThat(new Asker(cutOff, JAVA, "one").isServed(edit("t", 1))).isFalse();
    }

    @Test
    void anEditIsRefusedIfItsConnectionBeganBeforeItsNodeWasToldOfAny() {
        Asker old = new Asker(here, JAVA, "one");
        here.admitted();

        assertThat(old.isServed(edit("t", 1))).isFalse();
        assertThat(new Asker(here, JAVA, "one").isServed(edit("t", 1))).isTrue();
    }

    @Test
    void aSourceTakesNoDirectChangeOnceItKnowsOfTheCutover() {
        here.leaving(List.of(HashRange.ALL));
        assertThat(new Asker(here, JAVA, "one").isServed(commit("t", "member"))).isFalse();
        assertThat(new Asker(here, JAVA, "one").isServed(deletionToTheEnd("t"))).isFalse();
        assertThat(new Asker(here, JAVA, "one").isServed(edit("t", 1))).isTrue();

        here.leaving(List.of());
        assertThat(new Asker(here, JAVA, "one").isServed(commit("t", "member"))).isTrue();
    }

    @Test
    void aReturnStopsOnlyAJoinThatCouldFenceAnInstance() {
        Asker old = new Asker(here, "kafkajs", "one");
        here.moved(HashRange.ALL, 1);
        var join = new JoinGroupRequestData().setGroupId("readers");

        assertThat(old.isServed(join)).isTrue();
        assertThat(old.isServed(join.duplicate().setMemberId("member"))).isTrue();
        assertThat(old.isServed(join.duplicate().setGroupInstanceId("instance")))
                .isFalse();
    }

    @Test
    void aJoinAndItsSyncShowThatACommitIsYoungerThanTheReturnsBeforeThem() {
        Asker old = new Asker(here, "kafkajs", "one");
        here.moved(HashRange.ALL, 1);
        old.isServed(new JoinGroupRequestData().setGroupId("readers").setMemberId("member"));
        assertThat(old.isServed(commit("t", "member"))).isFalse();
        old.isServed(new SyncGroupRequestData().setGroupId("readers").setMemberId("member"));
        assertThat(old.isServed(commit("t", "member"))).isTrue();

        here.moved(HashRange.ALL, 2);
        assertThat(old.isServed(commit("t", "member"))).isFalse();
    }

    /** The source hadn't heard of the cutover, and the destination has never had the group before. */
    @Test
    void aRepeatAtASourceWithAnOldTableStopsTheFirstAttemptAtTheDestination() {
        Asker old = new Asker(here, JAVA, "one");
        assertThat(new Asker(elsewhere, JAVA, "one").isServed(commit("t", "member")))
                .isTrue();
        boolean served = old.isServed(commit("t", "member"));

        KnownBug.stillShows(
                "late-request-without-a-trace", () -> assertThat(served).isFalse());
    }

    @Test
    void theLastOfManyEditsInARequestIsProtectedToo() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker repeat = new Asker(elsewhere, PYTHON, "one");
        for (int value = 1; value <= 2; value++) {
            IncrementalAlterConfigsRequestData edits = new IncrementalAlterConfigsRequestData();
            for (int i = 0; i < 5000; i++) {
                edits.resources().add(resource("t" + i, value));
            }
            assertThat(repeat.isServed(edits)).isTrue();
        }

        assertThat(old.isServed(edit("t4999", 1))).isFalse();
    }

    @Test
    void aFloodOfCommitsHidesNoYoungerConnectionAndRefusesNobodyElse() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker oldMember = new Asker(here, PYTHON, "one");
        Asker younger = new Asker(here, PYTHON, "one");
        younger.isServed(commit("t", ""));
        younger.isServed(commit("t", "member"));
        Asker flood = new Asker(here, PYTHON, "flood");
        for (int i = 0; i < 70_000; i++) {
            assertThat(flood.isServed(commit("t" + i, "")) && flood.isServed(commit("t", "member" + i)))
                    .isTrue();
        }

        assertThat(old.isServed(commit("t", ""))).isFalse();
        assertThat(oldMember.isServed(commit("t", "member"))).isFalse();
        assertThat(younger.isServed(commit("t", "member"))).isTrue();
    }

    @Test
    void aFloodOfDeletionsRefusesNoOtherClientsEdit() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker flood = new Asker(here, PYTHON, "flood");
        var deletion = new DeleteTopicsRequestData();
        for (int i = 0; i < 70_000; i++) {
            deletion.setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState().setName("missing" + i)));
            flood.isServed(deletion);
        }

        assertThat(old.isServed(edit("t", 1))).isTrue();
    }

    /** The partition has moved from the node that served the younger connection. */
    @Test
    void whatWasOvertakenThroughAnotherGatewayIsRefusedAtTheNextOwner() {
        for (ApiMessage change : List.of(commit("t", "member"), commit("t", ""), deletionToTheEnd("t"))) {
            assertThat(Asker.throughGateway(elsewhere, 2, 60).isServed(change)).isTrue();

            assertThat(Asker.throughGateway(here, 1, 120).isServed(change)).isFalse();
            assertThat(Asker.throughGateway(here, 2, 61).isServed(change)).isTrue();
        }
    }

    @Test
    void aLateCommitOverAGatewaysNewConnectionCostsTheYoungerClientNothing() {
        Asker healthy = Asker.throughGateway(here, 2, 60);
        healthy.isServed(commit("t", "member"));

        assertThat(Asker.throughGateway(here, 1, 120).isServed(commit("t", "member")))
                .isFalse();
        assertThat(healthy.isServed(commit("t", "member"))).isTrue();
    }

    @Test
    void aNodeThatJoinsIsToldWhatWasOvertaken() {
        Precedence eldest = new Precedence(OtherNodes.NONE);
        Asker.throughGateway(eldest, 2, 60).isServed(commit("t", "member"));
        eldest.welcome(this::tellHere);

        assertThat(Asker.throughGateway(here, 1, 120).isServed(commit("t", "member")))
                .isFalse();
        assertThat(Asker.throughGateway(here, 2, 61).isServed(commit("t", "member")))
                .isTrue();
    }

    @Test
    void aGatewaysOlderClientMayEditOnlyOnceAnElderHasToldAllThatHappenedSince() {
        here.admitted();
        assertThat(Asker.throughGateway(here, 1, 60).isServed(edit("t", 1))).isFalse();
        assertThat(Asker.throughGateway(here, 2, 60).isServed(commit("t", "member")))
                .isTrue();

        Precedence justAsNew = new Precedence(OtherNodes.NONE);
        justAsNew.admitted();
        justAsNew.welcome(this::tellHere);
        assertThat(Asker.throughGateway(here, 3, 60).isServed(deletionToTheEnd("t")))
                .isFalse();

        new Precedence(OtherNodes.NONE).welcome(this::tellHere);
        assertThat(Asker.throughGateway(here, 4, 60).isServed(edit("u", 1))).isTrue();

        here.evicted(1);
        here.admitted();
        assertThat(Asker.throughGateway(here, 5, 60).isServed(edit("v", 1))).isFalse();
    }

    @Test
    void aNewcomerRefusesARepeatedDeletionOfRecordsSinceItsTopicMayHaveBeenDeleted() {
        var deletion = (DeleteRecordsRequestData) deletionToTheEnd("t");
        deletion.topics().get(0).partitions().get(0).setOffset(5);
        Precedence eldest = new Precedence(OtherNodes.NONE);
        Asker.throughGateway(eldest, 2, 60).isServed(deletion);
        eldest.deleting(List.of("t")).join();
        here.admitted();
        eldest.welcome(this::tellHere);

        assertThat(Asker.throughGateway(here, 1, 120).isServed(deletion)).isFalse();
    }

    @Test
    void aMembersTwoHeartbeatsShowThatItsCommitIsYoungerThanTheDeletion() {
        Asker old = new Asker(here, "kafkajs", "one");
        elsewhere.deleting(List.of("t")).join();
        old.isServed(heartbeat("member"));
        old.isServed(heartbeat("member"));

        assertThat(old.isServed(commit("t", "member"))).isTrue();
    }

    @Test
    void soDoItsJoinAndItsSync() {
        Asker old = new Asker(here, "kafkajs", "one");
        elsewhere.deleting(List.of("t")).join();
        old.isServed(new JoinGroupRequestData().setGroupId("readers").setMemberId("member"));
        old.isServed(new SyncGroupRequestData().setGroupId("readers").setMemberId("member"));

        assertThat(old.isServed(commit("t", "member"))).isTrue();
    }

    @Test
    void heartbeatsThatMayHaveBeenHeldUpWithItShowNothing() {
        Asker one = new Asker(here, "kafkajs", "one");
        Asker shared = new Asker(here, "sarama", "two");
        Asker burst = new Asker(here, "kafkajs", "three");
        one.isServed(heartbeat("first"));
        elsewhere.deleting(List.of("t")).join();
        one.isServed(heartbeat("first"));
        shared.isServed(heartbeat("second"));
        shared.isServed(heartbeat("other"));
        burst.getsAnswers = false;
        burst.isServed(heartbeat("third"));
        burst.isServed(heartbeat("third"));

        assertThat(one.isServed(commit("t", "first"))).isFalse();
        assertThat(shared.isServed(commit("t", "second"))).isFalse();
        assertThat(burst.isServed(commit("t", "third"))).isFalse();
    }

    /** The second heartbeat is begun only after the first has been answered, but it came before. */
    @Test
    void norDoMoreOfThemThanAConnectionMayHaveOpen() {
        Asker burst = new Asker(here, "kafkajs", "one");
        elsewhere.deleting(List.of("t")).join();
        burst.getsAnswers = false;
        for (int i = 0; i < 9; i++) {
            burst.isServed(heartbeat("member"));
        }
        burst.isServed(commit("t", "member"));
        burst.answerAll();

        assertThat(burst.last().api()).isEqualTo(Api.OFFSET_COMMIT);
        assertThat(burst.mayGoOn()).isFalse();
    }

    @Test
    void aFloodOfEditsElsewhereHidesNoRepeat() {
        Asker old = new Asker(here, PYTHON, "one");
        Asker repeat = new Asker(elsewhere, PYTHON, "one");
        repeat.isServed(edit("t", 1));
        flood(new Asker(elsewhere, PYTHON, "flood"));
        repeat.isServed(edit("t", 2));

        assertThat(old.isServed(edit("t", 1))).isFalse();
    }

    @Test
    void aFloodOfEditsHereHidesNoYoungerConnection() {
        Asker old = new Asker(here, PYTHON, "one");
        new Asker(here, PYTHON, "one").isServed(edit("t", 2));
        flood(new Asker(here, PYTHON, "flood"));

        assertThat(old.isServed(edit("t", 1))).isFalse();
        assertThat(new Asker(here, PYTHON, "one").isServed(edit("t", 1))).isTrue();
    }

    /** Looking every group up for each of them would take minutes, under a lock that all commits need. */
    @Test
    @Timeout(30)
    void aRequestWithManyStepsIsCheckedInLinearTimeAndStillYields() {
        List<String> groups = IntStream.range(0, 100_000).mapToObj(i -> "g" + i).toList();
        Asker deleter = new Asker(here, PYTHON, "one");
        Asker bystander = new Asker(here, PYTHON, "two");
        assertThat(deleter.isServed(new DeleteGroupsRequestData().setGroupsNames(groups)))
                .isTrue();
        for (int step = 0; step < groups.size() && !Thread.currentThread().isInterrupted(); step++) {
            if (step % 100 == 0) {
                bystander.isServed(commit("t", "member"));
            }
            assertThat(deleter.mayGoOn()).isTrue();
        }

        new Asker(here, PYTHON, "one").isServed(new DeleteGroupsRequestData().setGroupsNames(List.of("g77")));
        assertThat(deleter.mayGoOn()).isFalse();
    }

    private CompletableFuture<Boolean> tellHere(Directory.News news) {
        here.heard(news);
        return CompletableFuture.completedFuture(true);
    }

    private static ApiMessage heartbeat(String member) {
        return new HeartbeatRequestData().setGroupId("readers").setMemberId(member);
    }

    static ApiMessage deletionToTheEnd(String topic) {
        return new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(topic)
                        .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(-1)))));
    }

    private static void flood(Asker client) {
        for (int round = 0; round < 35; round++) {
            IncrementalAlterConfigsRequestData edits = new IncrementalAlterConfigsRequestData();
            for (int i = 0; i < 4000; i++) {
                edits.resources().add(resource("flood-" + round + "-" + i, 1));
            }
            assertThat(client.isServed(edits)).isTrue();
        }
    }

    static ApiMessage edit(String topic, long retentionMs) {
        IncrementalAlterConfigsRequestData edit = new IncrementalAlterConfigsRequestData();
        edit.resources().add(resource(topic, retentionMs));
        return edit;
    }

    private static AlterConfigsResource resource(String topic, long retentionMs) {
        AlterConfigsResource resource = new AlterConfigsResource().setResourceName(topic);
        resource.configs().add(new AlterableConfig().setName("retention.ms").setValue(Long.toString(retentionMs)));
        return resource;
    }

    private static ApiMessage creation(String topic) {
        CreateTopicsRequestData creation = new CreateTopicsRequestData();
        creation.topics().add(new CreateTopicsRequestData.CreatableTopic().setName(topic));
        return creation;
    }

    static ApiMessage commit(String topic, String member) {
        return new OffsetCommitRequestData()
                .setGroupId("readers")
                .setMemberId(member)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(500)))));
    }
}
