package io.cleave.server.kafka.wire;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * librdkafka repeats commits by itself, and may send them behind younger ones, which they would undo. So any client that may be librdkafka is refused
 *
 * <ul>
 *   <li>the repeat of a commit that this connection told it to try again, if it has made another meanwhile; and
 *   <li>just after it has reconnected, a commit that is lower than one that this connection has carried. That could
 *       also be a rewind, which is why it is refused rather than confirmed and ignored.
 * </ul>
 *
 * <p>For one connection's query thread, at a node or a gateway.
 */
public final class RepeatedCommits {
    /** By default librdkafka has sent all that it kept back within a second of connecting. */
    static final Duration AFTER_RECONNECTING = Duration.ofSeconds(5);

    /** librdkafka neither repeats a commit nor rejoins after this, and applications expect it now and then. */
    private static final Errors FINAL = Errors.REBALANCE_IN_PROGRESS;

    /** Once it has had to leave one out, it refuses a commit for any partition that it doesn't know. */
    static final int MAX_PARTITIONS = 4096;

    private static final int MAX_AWAITED = 256;

    private record Awaited(int digest, long number) {}

    private final Deque<Awaited> awaited = new ArrayDeque<>(0);
    private @Nullable Long2LongMap highest;
    private boolean hasLeftOut;
    private long admitted;

    /**
     * Call it for each commit in the order of their arrival. If the result is empty, the commit has been answered.
     *
     * @return what to run if the commit is answered {@code COORDINATOR_LOAD_IN_PROGRESS}
     */
    public Optional<Runnable> admit(KafkaRequest request, OffsetCommitRequestData commit) {
        if (!request.client().reordersCommits()) {
            return Optional.of(() -> {});
        }
        int digest = commit.hashCode();
        if (isOvertakenRepeat(digest) || goesBackAfterReconnecting(request, commit)) {
            request.answer(answerTo(commit, FINAL));
            return Optional.empty();
        }
        Awaited repeat = new Awaited(digest, ++admitted);
        return Optional.of(() -> {
            awaited.addLast(repeat);
            if (awaited.size() > MAX_AWAITED) {
                awaited.removeFirst();
            }
        });
    }

    private boolean isOvertakenRepeat(int digest) {
        for (Iterator<Awaited> each = awaited.iterator(); each.hasNext(); ) {
            Awaited first = each.next();
            if (first.digest() == digest) {
                each.remove();
                return first.number() < admitted;
            }
        }
        return false;
    }

    /** An admin client can't be told from a consumer that assigns its own partitions, so this goes for it too. */
    private boolean goesBackAfterReconnecting(KafkaRequest request, OffsetCommitRequestData commit) {
        if (!request.client().hasReconnectedSince(request.connection.nanos() - AFTER_RECONNECTING.toNanos())) {
            highest = null;
            return false;
        }
        Long2LongMap before = highest == null ? new Long2LongOpenHashMap() : highest;
        Long2LongMap after = new Long2LongOpenHashMap(before);
        boolean leavesOut = hasLeftOut;
        for (var topic : commit.topics()) {
            long first = Hashing.murmur3_128(commit.generationIdOrMemberEpoch())
                    .hashUnencodedChars(topic.name() + " " + commit.groupId())
                    .asLong();
            for (var partition : topic.partitions()) {
                long key = first + partition.partitionIndex();
                if (partition.committedOffset()
                        < before.getOrDefault(key, hasLeftOut ? Long.MAX_VALUE : Long.MIN_VALUE)) {
                    return true;
                }
                if (after.size() < MAX_PARTITIONS || after.containsKey(key)) {
                    after.put(key, partition.committedOffset());
                } else {
                    leavesOut = true;
                }
            }
        }
        highest = after;
        hasLeftOut = leavesOut;
        return false;
    }

    /** Gives each of its partitions that error. */
    public static OffsetCommitResponseData answerTo(OffsetCommitRequestData commit, Errors error) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        for (var topic : commit.topics()) {
            var answers = new OffsetCommitResponseTopic().setName(topic.name());
            for (var partition : topic.partitions()) {
                answers.partitions()
                        .add(new OffsetCommitResponsePartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(error.code()));
            }
            response.topics().add(answers);
        }
        return response;
    }
}
