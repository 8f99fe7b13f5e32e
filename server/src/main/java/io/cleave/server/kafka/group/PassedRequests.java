package io.cleave.server.kafka.group;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.ConsumerBeat;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Fetched;
import io.cleave.core.group.GroupResponse.Left;
import io.cleave.core.group.GroupResponse.OffsetsDeleted;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.ChangeAnswer;
import io.cleave.core.protocol.Directory.Described;
import io.cleave.core.protocol.Directory.FetchAnswer;
import io.cleave.core.protocol.Directory.HeartbeatAnswer;
import io.cleave.core.protocol.Directory.PassedChange;
import io.cleave.core.protocol.Directory.PassedDescribe;
import io.cleave.core.protocol.Directory.PassedFetch;
import io.cleave.core.protocol.Directory.PassedHeartbeat;
import io.cleave.core.protocol.Directory.PassedLeave;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/** The requests that a {@link GroupRelay} passes on, and their answers, to and from the messages between nodes. */
final class PassedRequests {
    static final int MAX_DESCRIPTION_BYTES = 4 << 20;

    private static final int BYTES_PER_ENTRY = 32;

    private PassedRequests() {}

    /** Whether it is a change that can be passed on. A member finds its new coordinator by itself. */
    static boolean isAdminsChange(GroupRequest<?> request) {
        if (request instanceof GroupRequest.CommitOffsets commit) {
            return commit.sender().equals(GroupRequest.Sender.NO_MEMBER)
                    && !commit.offsets().isEmpty();
        }
        return request instanceof GroupRequest.Delete
                || (request instanceof GroupRequest.DeleteOffsets deletion
                        && !deletion.keys().isEmpty());
    }

    /** Clients send it only once, and the member's partitions would lie unread until its session ended. */
    static boolean isConsumersLeave(GroupRequest<?> request) {
        return request instanceof ConsumerBeat beat && beat.isLeave();
    }

    /** @param maxBytes for the answer, if that is a description */
    static Directory questionOf(long id, GroupRequest<?> request, int maxBytes) {
        String group = request.groupId();
        if (request instanceof GroupRequest.Heartbeat beat) {
            return new PassedHeartbeat(
                    id, group, beat.sender().memberId(), beat.sender().generation());
        } else if (request instanceof GroupRequest.Leave leave) {
            return new PassedLeave(id, group, leave.members().get(0).memberId());
        } else if (request instanceof GroupRequest.FetchOffsets fetch) {
            return new PassedFetch(id, group, fetch.keys() == null, keysOf(fetch), fetch.requiresStable());
        }
        return new PassedDescribe(id, ((GroupRequest.Describe) request).groupId(), maxBytes);
    }

    static PassedChange questionOf(long id, ClientsChange<?> change, OwnerClock clock, long ring, long senderLog) {
        GroupRequest<?> request = change.request();
        var purpose = request instanceof GroupRequest.Delete ? Change.Kind.DELETION : Change.Kind.OFFSETS;
        long now = System.nanoTime();
        GroupRequest.Sender leaver =
                request instanceof ConsumerBeat beat ? beat.sender() : GroupRequest.Sender.NO_MEMBER;
        return new PassedChange(
                id,
                request.groupId(),
                new Asker(purpose, change.attempt(), clock),
                ring,
                senderLog,
                entriesOf(offsetsOf(request)),
                keysOf(request),
                change.topicsEndedBy().entrySet().stream()
                        .map(each -> new PassedChange.EndedTopic(each.getKey(), now - each.getValue()))
                        .toList(),
                leaver.memberId(),
                leaver.instanceId(),
                leaver.generation() == ConsumerBeat.LEAVE_FOR_A_WHILE);
    }

    /** Empty for a change, and for a message that is about something else. */
    static Optional<GroupRequest<?>> requestIn(Directory message) {
        if (message instanceof PassedHeartbeat passed) {
            var sender = GroupCalls.sender(passed.member(), null, passed.generation());
            return Optional.of(new GroupRequest.Heartbeat(passed.group(), sender));
        } else if (message instanceof PassedLeave passed) {
            var sender = GroupCalls.sender(passed.member(), null, -1);
            return Optional.of(new GroupRequest.Leave(passed.group(), List.of(sender)));
        } else if (message instanceof PassedFetch passed) {
            List<OffsetKey> keys = passed.all() ? null : passed.keys();
            return Optional.of(new GroupRequest.FetchOffsets(passed.group(), keys, passed.requiresStable()));
        }
        return message instanceof PassedDescribe passed
                ? Optional.of(new GroupRequest.Describe(passed.group()))
                : Optional.empty();
    }

    /** @param run that of this process's clock */
    static ClientsChange<?> changeIn(PassedChange passed, long run) {
        long now = System.nanoTime();
        Map<String, Long> endedBy = new HashMap<>();
        passed.ended().forEach(each -> endedBy.put(each.topic(), now - each.agoNanos()));
        GroupRequest<?> request = passed.committed().isEmpty()
                ? new GroupRequest.DeleteOffsets(passed.group(), passed.deleted())
                : new GroupRequest.CommitOffsets(
                        passed.group(), GroupRequest.Sender.NO_MEMBER, offsetsIn(passed.committed()));
        if (passed.asker().purpose() == Change.Kind.DELETION) {
            request = new GroupRequest.Delete(passed.group());
        } else if (!passed.leaver().isEmpty()) {
            int how = passed.leavesForAWhile() ? ConsumerBeat.LEAVE_FOR_A_WHILE : ConsumerBeat.LEAVE;
            request = ConsumerBeat.leaveOf(
                    passed.group(), new GroupRequest.Sender(passed.leaver(), passed.leaversInstance(), how));
        }
        return new ClientsChange<>(request, passed.asker().atOwner(run, now), endedBy);
    }

    /** @param result of the request that {@link #requestIn} found in the question */
    static Directory answerTo(Directory question, Object result, RelayAllowance allowance) {
        if (question instanceof PassedHeartbeat passed) {
            return new HeartbeatAnswer(passed.id(), GroupCalls.codeOf((GroupError) result));
        } else if (question instanceof PassedLeave passed) {
            return new HeartbeatAnswer(passed.id(), GroupCalls.codeOf(errorOfOne((Left) result)));
        } else if (question instanceof PassedFetch passed) {
            Fetched fetched = (Fetched) result;
            return allowance.admits(bytesOf(fetched.offsets(), fetched.unstable()))
                    ? new FetchAnswer(
                            passed.id(),
                            fetched.error() == GroupError.NONE,
                            entriesOf(fetched.offsets()),
                            List.copyOf(fetched.unstable()))
                    : new FetchAnswer(passed.id(), false, List.of(), List.of());
        }
        PassedDescribe passed = (PassedDescribe) question;
        Described answer = messageOf(passed.id(), (Description) result, true);
        if (bytesOf(answer) > MAX_DESCRIPTION_BYTES) {
            // The rest of a group always fits.
            answer = messageOf(passed.id(), (Description) result, false);
        }
        return bytesOf(answer) <= passed.maxBytes()
                ? answer
                : new Described(passed.id(), false, false, true, GroupState.EMPTY, "", "", List.of());
    }

    /** @param result empty if the change was late */
    static ChangeAnswer answerTo(PassedChange passed, Optional<?> result, OwnerClock clock, int writtenBytes) {
        Object found = result.isPresent() ? result.get() : GroupError.NONE;
        found = found instanceof ConsumerBeat.Answer beat ? beat.error() : found;
        OffsetsDeleted asDeletion =
                found instanceof OffsetsDeleted deleted ? deleted : new OffsetsDeleted((GroupError) found, Set.of());
        return new ChangeAnswer(
                passed.id(),
                clock,
                result.isEmpty(),
                GroupCalls.codeOf(asDeletion.error()),
                List.copyOf(asDeletion.inUse()),
                writtenBytes);
    }

    @SuppressWarnings("unchecked") // Each kind of request gets its own kind of answer.
    static <R> R resultIn(GroupRequest<R> request, Directory answer) {
        if (answer instanceof Described group) {
            return (R) descriptionIn(group);
        } else if (answer instanceof FetchAnswer fetched) {
            return fetched.served()
                    ? (R) new Fetched(GroupError.NONE, offsetsIn(fetched.offsets()), Set.copyOf(fetched.unstable()))
                    : request.failure(GroupError.NOT_COORDINATOR);
        } else if (answer instanceof ChangeAnswer changed) {
            GroupError error = errorOf(changed.kafkaError());
            return request instanceof GroupRequest.DeleteOffsets
                    ? (R) new OffsetsDeleted(error, Set.copyOf(changed.inUse()))
                    : request.failure(error);
        }
        return request.failure(errorOf(((HeartbeatAnswer) answer).kafkaError()));
    }

    static GroupError errorOfOne(Left left) {
        return left.members().isEmpty() ? left.error() : left.members().get(0);
    }

    /** Roughly, as the next two. */
    static long bytesOf(GroupRequest<?> request) {
        return bytesOf(offsetsOf(request), keysOf(request));
    }

    static int bytesOf(Described group) {
        return group.members().stream()
                .mapToInt(member -> BYTES_PER_ENTRY
                        + member.id().length()
                        + member.instanceId().length()
                        + member.clientId().length()
                        + member.subscription().length
                        + member.assignment().length)
                .sum();
    }

    private static long bytesOf(Map<OffsetKey, CommittedOffset> offsets, Collection<OffsetKey> keys) {
        return offsets.entrySet().stream()
                        .mapToLong(each -> BYTES_PER_ENTRY
                                + each.getKey().topic().length()
                                + each.getValue().metadata().length())
                        .sum()
                + keys.stream()
                        .mapToLong(key -> BYTES_PER_ENTRY + key.topic().length())
                        .sum();
    }

    private static GroupError errorOf(int code) {
        return GroupError.valueOf(Errors.forCode((short) code).name());
    }

    private static Map<OffsetKey, CommittedOffset> offsetsOf(GroupRequest<?> request) {
        return request instanceof GroupRequest.CommitOffsets commit ? commit.offsets() : Map.of();
    }

    private static List<OffsetKey> keysOf(GroupRequest<?> request) {
        if (request instanceof GroupRequest.FetchOffsets fetch) {
            return Objects.requireNonNullElse(fetch.keys(), List.of());
        }
        return request instanceof GroupRequest.DeleteOffsets deletion ? deletion.keys() : List.of();
    }

    private static List<FetchAnswer.Offset> entriesOf(Map<OffsetKey, CommittedOffset> offsets) {
        return offsets.entrySet().stream()
                .map(each -> new FetchAnswer.Offset(each.getKey(), each.getValue()))
                .toList();
    }

    private static Map<OffsetKey, CommittedOffset> offsetsIn(List<FetchAnswer.Offset> entries) {
        Map<OffsetKey, CommittedOffset> offsets = new LinkedHashMap<>();
        entries.forEach(each -> offsets.put(each.key(), each.committed()));
        return offsets;
    }

    private static Described messageOf(long id, Description found, boolean withSubscriptions) {
        boolean exists = found.error() == GroupError.NONE;
        List<Described.Member> members = found.members().stream()
                .map(each -> new Described.Member(
                        each.member().id(),
                        each.member().instanceId(),
                        each.member().client().id(),
                        each.member().client().host(),
                        (withSubscriptions ? GroupAdminApi.shownSubscription(each) : Bytes.EMPTY).array(),
                        each.member().assignment().array()))
                .toList();
        boolean served = exists || found.error() == GroupError.GROUP_ID_NOT_FOUND;
        return new Described(id, served, exists, false, found.state(), found.protocolType(), found.protocol(), members);
    }

    /** Its members have only what a client is shown of them. */
    private static Description descriptionIn(Described answer) {
        GroupError ifServed = answer.exists() ? GroupError.NONE : GroupError.GROUP_ID_NOT_FOUND;
        List<Subscriber> members = answer.members().stream()
                .map(each -> new Subscriber(
                        new GroupMember(
                                each.id(),
                                each.instanceId(),
                                new GroupMember.Client(each.clientId(), each.clientHost(), 0, 0),
                                List.of(),
                                0,
                                Bytes.wrap(each.assignment())),
                        Bytes.wrap(each.subscription())))
                .toList();
        return new Description(
                answer.served() ? ifServed : GroupError.NOT_COORDINATOR,
                answer.state(),
                answer.protocolType(),
                answer.protocol(),
                members);
    }
}
