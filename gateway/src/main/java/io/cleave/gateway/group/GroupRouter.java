package io.cleave.gateway.group;

import io.cleave.core.group.GroupRequest;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.server.kafka.group.CommitPace;
import io.cleave.server.kafka.group.ConsumerBeats;
import io.cleave.server.kafka.group.FindCoordinatorApi;
import io.cleave.server.kafka.group.OffsetDeleteRequest;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Carries one client connection's requests about groups to the groups' owners. To the client the gateway coordinates
 * every group, so a move is no news.
 */
public final class GroupRouter {
    private static final short FIRST_LEAVE_WITH_A_REASON = 5;
    /** For reads, and for a member's requests, which its generation keeps apart from other clients' changes. */
    static final RetryPolicy PROMPT = new RetryPolicy(Integer.MAX_VALUE, Duration.ofSeconds(5), RetryPolicy.TIMEOUT);

    /** For other changes. Another client may have made its own since the first attempt, and a repeat would undo that. */
    private static final RetryPolicy ONCE = RetryPolicy.atMostOnce(PROMPT.hold());

    /** A sync doesn't say how long the group may take. This is the clients' default. */
    private static final Duration USUAL_REBALANCE_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration LONGEST_WAIT = Duration.ofDays(1);

    /** What a waiting request costs beyond its bytes. */
    private static final int WAITING_OVERHEAD_BYTES = 1024;

    private static final short NOT_COORDINATOR = Errors.NOT_COORDINATOR.code();

    /** Clients try again after this one. */
    private static final short NO_ROOM = Errors.COORDINATOR_NOT_AVAILABLE.code();

    private static final int LONGEST_REFUSAL_BYTES = 1024;

    private final Forwarder forwarder;
    private final MemoryPool waitingBytes;
    private final Address gateway;

    private final RequestLine line = new RequestLine();
    private final RepeatedCommits repeats = new RepeatedCommits();
    private Optional<StartingPoints> starts = Optional.empty();

    /** The connection has carried a sync or a heartbeat, and the latest heartbeat was accepted. */
    private boolean isInTouchWithGroup;

    /** @param waitingBytes for the joins and syncs of all the gateway's clients */
    public GroupRouter(Forwarder forwarder, MemoryPool waitingBytes, Address gateway) {
        this.forwarder = forwarder;
        this.waitingBytes = waitingBytes;
        this.gateway = gateway;
    }

    public GroupRouter noting(StartingPoints ofConnection) {
        starts = Optional.of(ofConnection);
        return this;
    }

    public void findCoordinator(KafkaRequest request, int gatewayId) {
        var self = new FindCoordinatorApi.Location(gatewayId, gateway);
        if (FindCoordinatorApi.isForTransactions(request)) {
            forwarder.forward(
                    request,
                    VerbatimCall.toAnyNode(request, RetryPolicy.READ)
                            .onAnswer(raw -> FindCoordinatorApi.redirect(
                                    request, raw.parse(new FindCoordinatorResponseData()), self)));
        } else {
            FindCoordinatorApi.handle(request, group -> Optional.of(self));
        }
    }

    public void join(KafkaRequest request) {
        JoinGroupRequestData join = request.parse(new JoinGroupRequestData());
        Duration hold = Duration.ofMillis(Math.max(join.rebalanceTimeoutMs(), join.sessionTimeoutMs()));
        forwardAndWait(
                request,
                join.groupId(),
                hold,
                raw -> raw.parse(new JoinGroupResponseData()).errorCode(),
                new JoinGroupResponseData().setErrorCode(NO_ROOM));
    }

    public void sync(KafkaRequest request) {
        SyncGroupRequestData sync = request.parse(new SyncGroupRequestData());
        isInTouchWithGroup = true;
        startsFor(request)
                .ifPresent(own -> own.synced(new Membership(
                        sync.groupId(), sync.memberId(), sync.groupInstanceId(), sync.generationId(), line)));
        forwardAndWait(
                request,
                sync.groupId(),
                USUAL_REBALANCE_TIMEOUT,
                raw -> raw.parse(new SyncGroupResponseData()).errorCode(),
                new SyncGroupResponseData().setErrorCode(NO_ROOM));
    }

    public void heartbeat(KafkaRequest request) {
        HeartbeatRequestData beat = request.parse(new HeartbeatRequestData());
        String group = beat.groupId();
        startsFor(request)
                .ifPresent(own -> own.heardFrom(
                        new Membership(group, beat.memberId(), beat.groupInstanceId(), beat.generationId(), line)));
        isInTouchWithGroup = false;
        Function<RawMessage, Short> errorOf =
                raw -> raw.parse(new HeartbeatResponseData()).errorCode();
        forwarder.forward(request, promptCall(request, group, errorOf).onAnswer(response -> {
            isInTouchWithGroup = errorOf.apply(response) == Errors.NONE.code();
            request.answer(response);
        }));
    }

    public void consumerHeartbeat(KafkaRequest request) {
        ConsumerGroupHeartbeatRequestData beat = request.parse(new ConsumerGroupHeartbeatRequestData());
        VerbatimCall call = promptCall(request, beat.groupId(), GroupRouter::errorOfConsumerBeat)
                .ifUnknownToNode(RawMessage.of(ConsumerBeats.refusalDuringUpgrade(), request.version()))
                .onAnswer(response -> pass(request, response));
        if (beat.memberEpoch() > 0 && beat.topicPartitions() == null) {
            forwarder.forward(request, call);
        } else {
            forwardAfterOffsets(request, call);
        }
    }

    public void describeConsumers(KafkaRequest request) {
        forwarder.inTurn(request, () -> forwarder.forward(request, ManyGroupsCall.describeConsumers(request)));
    }

    public void leave(KafkaRequest request) {
        LeaveGroupRequestData leave = request.parse(new LeaveGroupRequestData());
        VerbatimCall call = promptCall(
                        request,
                        leave.groupId(),
                        raw -> raw.parse(new LeaveGroupResponseData()).errorCode())
                .onAnswer(response -> pass(request, response));
        if (!isInTouchWithGroup
                && request.client().leavesBeforeItRestarts()
                && leave.members().size() == 1) {
            leave.members().get(0).setReason(GroupRequest.Leave.AFTER_A_FAULT);
            call.withBody(RawMessage.of(leave, FIRST_LEAVE_WITH_A_REASON))
                    .onAnswer(response -> pass(
                            request, RawMessage.of(response.parse(new LeaveGroupResponseData()), request.version())));
        }
        forwardAfterOffsets(request, call);
    }

    public void commit(KafkaRequest request) {
        OffsetCommitRequestData asked = request.parse(new OffsetCommitRequestData());
        if (!asked.memberId().isEmpty()) {
            startsFor(request).ifPresent(own -> own.commits(senderOf(asked), asked));
        }
        repeats.admit(request, asked).ifPresent(admission -> commit(request, asked, admission));
    }

    public void listAll(KafkaRequest request) {
        forwarder.inTurn(request, () -> forwarder.forward(request, new RingRefresh(() -> list(request))));
    }

    public void describe(KafkaRequest request) {
        forwarder.inTurn(request, () -> forwarder.forward(request, ManyGroupsCall.describe(request)));
    }

    public void delete(KafkaRequest request) {
        forwardAfterOffsets(request, ManyGroupsCall.delete(request));
    }

    public void fetchOffsets(KafkaRequest request) {
        OffsetFetchRequestData asked = request.parse(new OffsetFetchRequestData());
        startsFor(request).ifPresent(own -> own.asksForOffsets(asked.groupId()));
        RequestLine.Persistent fetch =
                persistently(request, asked.groupId(), GroupRouter::isRefusedFetch, () -> {}, response -> {
                    if (request.client().refetchesOffsetsOnlyAfterHangUp() && isRefusedFetch(response)) {
                        // It would never ask again, as it does after a lost connection.
                        request.hangUp("no node served the group's offsets in time");
                    } else {
                        startsFor(request)
                                .filter(own -> asked.topics() != null)
                                .ifPresent(own -> own.fetchedOffsets(asked.groupId(), response));
                        request.answer(response);
                    }
                });
        line.add(asked.topics() == null ? done -> forwarder.inTurn(request, () -> fetch.send(done)) : fetch);
    }

    public void deleteOffsets(KafkaRequest request) {
        line.add(atMostOnce(
                request,
                OffsetDeleteRequest.parse(request).groupId(),
                GroupRouter::isRefusedDeletion,
                response -> pass(request, response),
                () -> request.answer(new OffsetDeleteResponseData().setErrorCode(Errors.REQUEST_TIMED_OUT.code()))));
    }

    private Optional<StartingPoints> startsFor(KafkaRequest request) {
        return starts.filter(own -> request.client().mayLoseItsStartingPoints() && !request.hasLostItsClient());
    }

    private Membership senderOf(OffsetCommitRequestData commit) {
        return new Membership(
                commit.groupId(),
                commit.memberId(),
                commit.groupInstanceId(),
                commit.generationIdOrMemberEpoch(),
                line);
    }

    private void list(KafkaRequest request) {
        ListGroupsRequestData asked = request.parse(new ListGroupsRequestData());
        forwarder.forward(
                request,
                new ListGroupsCall(
                        asked,
                        forwarder.ring(),
                        request.memory()::keepPartOfResponse,
                        list -> answerIfWhole(request, list)));
    }

    /** Some clients take an error for an empty list. */
    static void answerIfWhole(KafkaRequest request, ListGroupsResponseData list) {
        if (list.errorCode() == Errors.NONE.code()) {
            request.answer(list);
        } else {
            request.hangUp("its list of groups would not be whole just now");
        }
    }

    /** A rebalance may take minutes, so its requests have memory of their own, and don't keep appends out. */
    private void forwardAndWait(
            KafkaRequest request,
            String group,
            Duration hold,
            Function<RawMessage, Short> errorOf,
            ApiMessage ifNoRoom) {
        Duration wait = Collections.min(List.of(hold, LONGEST_WAIT)).plus(PROMPT.hold());
        VerbatimCall call =
                VerbatimCall.toOwnerOf(GroupIds.hash(group), request, new RetryPolicy(Integer.MAX_VALUE, wait, wait));
        int bytes = request.size() + WAITING_OVERHEAD_BYTES;
        MemoryPool share = request.memory().shareOf(waitingBytes);
        if (!share.tryTake(bytes)) {
            request.answer(ifNoRoom);
            return;
        }
        request.memory().discardBody();
        call.refusedIf(raw -> errorOf.apply(raw) == NOT_COORDINATOR)
                .onAnswer(response -> {
                    share.giveBack(bytes);
                    pass(request, response);
                })
                .onFailure(() -> {
                    share.giveBack(bytes);
                    request.hangUp("no node answered for the group");
                });
        forwardAfterOffsets(request, call);
    }

    private static VerbatimCall promptCall(KafkaRequest request, String group, Function<RawMessage, Short> errorOf) {
        return VerbatimCall.toOwnerOf(GroupIds.hash(group), request, PROMPT)
                .refusedIf(raw -> errorOf.apply(raw) == NOT_COORDINATOR);
    }

    /** What follows doesn't wait for its answer, which for a join may take minutes. */
    private void forwardAfterOffsets(KafkaRequest request, Call<?> call) {
        line.add(done -> {
            forwarder.forward(request, call);
            done.run();
        });
    }

    private void commit(KafkaRequest request, OffsetCommitRequestData asked, RepeatedCommits.Admission admission) {
        Runnable expectRepeat = admission.expectRepeat();
        String group = asked.groupId();
        boolean isMember = !asked.memberId().isEmpty();
        Consumer<RawMessage> answer = response -> {
            if (commitHas(response, CommitPace.OVER_THE_RATE.code())) {
                request.answer(RepeatedCommits.answerTo(
                        request.parse(new OffsetCommitRequestData()), CommitPace.refusalFor(request)));
                return;
            }
            if (commitHas(response, Errors.COORDINATOR_LOAD_IN_PROGRESS.code())) {
                expectRepeat.run();
            }
            if (isMember
                    && request.client().dropsRefusedCommits()
                    && commitHas(response, Errors.COORDINATOR_NOT_AVAILABLE.code())) {
                OffsetCommitRequestData refused = request.parse(new OffsetCommitRequestData());
                senderOf(refused).fallBackOnStarts(forwarder, refused, () -> pass(request, response));
            } else {
                pass(request, response);
            }
        };
        if (!isMember) {
            line.add(ifItStands(
                    request, admission, atMostOnce(request, group, GroupRouter::isRefusedCommit, answer, () -> {
                        expectRepeat.run();
                        request.answer(RepeatedCommits.answerTo(
                                request.parse(new OffsetCommitRequestData()), Errors.REQUEST_TIMED_OUT));
                    })));
            return;
        }
        EarlierAttempts earlier = new EarlierAttempts();
        RequestLine.Persistent persistent =
                persistently(request, group, GroupRouter::isRefusedCommit, earlier::mayBeStored, last -> {
                    RawMessage response = earlier.answerToCommit(last);
                    if (commitHas(response, Errors.REQUEST_TIMED_OUT.code())) {
                        expectRepeat.run();
                    }
                    answer.accept(response);
                });
        if (!admission.stands().getNow(false)) {
            line.add(ifItStands(request, admission, persistent));
            return;
        }
        line.addCommit(
                outcome -> forwarder.forward(
                        request,
                        VerbatimCall.toOwnerOf(GroupIds.hash(group), request, ONCE)
                                .onDoubt(earlier::mayBeStored)
                                .onAnswer(response -> {
                                    // It is sent again all the same if one ahead of it fails.
                                    if (commitHas(response, Errors.NONE.code())) {
                                        earlier.mayBeStored();
                                    }
                                    outcome.accept(
                                            isRefusedCommit(response)
                                                    ? Optional.empty()
                                                    : Optional.of(() -> answer.accept(response)));
                                })
                                .onFailure(() -> outcome.accept(Optional.empty()))),
                persistent);
    }

    private RequestLine.Persistent ifItStands(
            KafkaRequest request, RepeatedCommits.Admission admission, RequestLine.Persistent commit) {
        return done -> forwarder.after(request, admission.stands(), () -> {
            if (admission.stands().join()) {
                commit.send(done);
            } else {
                RepeatedCommits.refuse(request, request.parse(new OffsetCommitRequestData()));
                done.run();
            }
        });
    }

    /** It follows the ring after a refusal, but ends with the first attempt that goes unanswered. */
    private RequestLine.Persistent atMostOnce(
            KafkaRequest request,
            String group,
            Predicate<RawMessage> isRefusal,
            Consumer<RawMessage> answer,
            Runnable timeOut) {
        return done -> forwarder.forward(
                request,
                VerbatimCall.toOwnerOf(GroupIds.hash(group), request, ONCE)
                        .refusedIf(isRefusal)
                        .onAnswer(answer.andThen(passed -> done.run()))
                        .onFailure(() -> {
                            timeOut.run();
                            done.run();
                        }));
    }

    private RequestLine.Persistent persistently(
            KafkaRequest request,
            String group,
            Predicate<RawMessage> isRefusal,
            Runnable onDoubt,
            Consumer<RawMessage> answer) {
        return done -> forwarder.forward(
                request,
                VerbatimCall.toOwnerOf(GroupIds.hash(group), request, PROMPT)
                        .refusedIf(isRefusal)
                        .onDoubt(onDoubt)
                        .onAnswer(response -> {
                            answer.accept(response);
                            done.run();
                        })
                        .onFailure(() -> {
                            request.hangUp("no node answered for the group's offsets");
                            done.run();
                        }));
    }

    /** A node may have refused a change for the age of the client's connection, and would go on refusing. */
    private static void pass(KafkaRequest request, RawMessage response) {
        short unavailable = Errors.COORDINATOR_NOT_AVAILABLE.code();
        boolean mayBeLate = switch (request.api()) {
            case OFFSET_COMMIT -> commitHas(response, unavailable);
            case OFFSET_DELETE -> response.body().getShort() == unavailable;
            case JOIN_GROUP -> response.parse(new JoinGroupResponseData()).errorCode() == unavailable;
            case CONSUMER_GROUP_HEARTBEAT -> errorOfConsumerBeat(response) == unavailable;
            case LEAVE_GROUP -> response.parse(new LeaveGroupResponseData()).errorCode() == unavailable;
            default -> false;
        };
        if (mayBeLate) {
            request.closeAfterAnswer();
        }
        request.answer(response);
    }

    private static short errorOfConsumerBeat(RawMessage raw) {
        return raw.parse(new ConsumerGroupHeartbeatResponseData()).errorCode();
    }

    private static boolean isRefusedCommit(RawMessage raw) {
        return commitHas(raw, NOT_COORDINATOR);
    }

    static boolean commitHas(RawMessage raw, short error) {
        return raw.parse(new OffsetCommitResponseData()).topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition -> partition.errorCode() == error);
    }

    /** Only its first field, the error, is read, for the reason that the request is read by its schema. */
    private static boolean isRefusedDeletion(RawMessage raw) {
        return raw.body().getShort() == NOT_COORDINATOR;
    }

    /** Version 1 has errors only on its partitions. In later ones a refusal is short, so a long answer needn't be parsed. */
    private static boolean isRefusedFetch(RawMessage raw) {
        if (raw.version() > 1 && raw.body().remaining() > LONGEST_REFUSAL_BYTES) {
            return false;
        }
        OffsetFetchResponseData response = raw.parse(new OffsetFetchResponseData());
        return response.errorCode() == NOT_COORDINATOR
                || response.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(partition -> partition.errorCode() == NOT_COORDINATOR);
    }
}
