package io.cleave.server.kafka.wire;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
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
 *   <li>the repeat of a commit that this connection told it to try again, if it has made another meanwhile;
 *   <li>just after it has reconnected, a commit that is lower than one that this connection has carried. That could
 *       also be a rewind, which is why it is refused rather than confirmed and ignored; and
 *   <li>one of its first commits after it has reconnected, if a higher one follows at once. That could be an older commit behind
 *       a rewind, so the first ones wait for the repeats.
 * </ul>
 *
 * <p>For one connection's query thread, at a node or a gateway.
 */
public final class RepeatedCommits {
    /** By default librdkafka has sent all that it kept back within a second of connecting. */
    static final Duration AFTER_RECONNECTING = Duration.ofSeconds(5);

    /** By default it repeats a commit within a quarter of this. */
    static final Duration FIRST_COMMITS_WAIT = Duration.ofSeconds(1);

    /** By default it gives a commit up after so long, so a connection that is older at its first commit gets no repeats. */
    static final Duration LIFE_OF_A_COMMIT = Duration.ofMinutes(1);

    /** librdkafka neither repeats a commit nor rejoins after this, and applications expect it now and then. */
    private static final Errors FINAL = Errors.REBALANCE_IN_PROGRESS;

    /** Once it has had to leave one out, it refuses a commit for any partition that it doesn't know. */
    static final int MAX_PARTITIONS = 4096;

    static final int MAX_AWAITED = 256;

    private record Awaited(int digest, long number) {}

    /** @param offsets by {@link #offsetsOf} */
    private record Held(Long2LongMap offsets, CompletableFuture<Boolean> stands) {}

    /**
     * @param expectRepeat is to be run if the commit is answered {@code COORDINATOR_LOAD_IN_PROGRESS}
     * @param stands the commit must wait for this, and be {@linkplain #refuse refused} if it is false. Any thread may complete it.
     */
    public record Admission(Runnable expectRepeat, CompletableFuture<Boolean> stands) {}

    private final Deque<Awaited> awaited = new ArrayDeque<>(0);
    private @Nullable Long2LongMap highest;
    private boolean hasLeftOut;
    private long admitted;
    private final List<Held> held = new ArrayList<>(0);

    /** A stall or a slow search for the coordinator can put the first commit long after the reconnection. */
    private OptionalLong guardedSinceNanos = OptionalLong.empty();

    private CompletableFuture<Void> repeatsHaveCome = CompletableFuture.completedFuture(null);

    /** Call it for each commit in the order of their arrival. If the result is empty, the commit has been answered. */
    public Optional<Admission> admit(KafkaRequest request, OffsetCommitRequestData commit) {
        if (!request.client().reordersCommits()) {
            return Optional.of(new Admission(() -> {}, CompletableFuture.completedFuture(true)));
        }
        Connection connection = request.connection;
        if (admitted == 0 && request.client().hasReconnectedSince(connection.nanos() - LIFE_OF_A_COMMIT.toNanos())) {
            guardedSinceNanos = OptionalLong.of(connection.nanos());
            CompletableFuture<Void> waited = new CompletableFuture<>();
            connection.schedule(FIRST_COMMITS_WAIT, () -> waited.complete(null));
            repeatsHaveCome = waited;
        }
        int digest = commit.hashCode();
        if (isOvertakenRepeat(digest) || goesBackWhileGuarded(commit, connection.nanos())) {
            refuse(request, commit);
            return Optional.empty();
        }
        Awaited repeat = new Awaited(digest, ++admitted);
        return Optional.of(new Admission(() -> await(repeat, connection.nanos()), holdIfAmongFirst(commit)));
    }

    public static void refuse(KafkaRequest request, OffsetCommitRequestData commit) {
        request.answer(answerTo(commit, FINAL));
    }

    private void await(Awaited repeat, long nowNanos) {
        awaited.addLast(repeat);
        if (awaited.size() > MAX_AWAITED) {
            // Its repeat will be as unknown as one from an earlier connection.
            awaited.removeFirst();
            guardedSinceNanos = OptionalLong.of(nowNanos);
        }
    }

    private CompletableFuture<Boolean> holdIfAmongFirst(OffsetCommitRequestData commit) {
        CompletableFuture<Boolean> stands = repeatsHaveCome.thenApply(waited -> true);
        if (!stands.isDone()) {
            Long2LongMap offsets = offsetsOf(commit);
            held.stream()
                    .filter(earlier -> isAnyLower(earlier.offsets(), offsets, Long.MIN_VALUE))
                    .forEach(earlier -> earlier.stands().complete(false));
            held.add(new Held(offsets, stands));
        }
        held.removeIf(each -> each.stands().isDone());
        return stands;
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
    private boolean goesBackWhileGuarded(OffsetCommitRequestData commit, long nowNanos) {
        if (guardedSinceNanos.stream().noneMatch(since -> nowNanos - since < AFTER_RECONNECTING.toNanos())) {
            highest = null;
            hasLeftOut = false;
            return false;
        }
        Long2LongMap known = highest == null ? new Long2LongOpenHashMap() : highest;
        Long2LongMap offsets = offsetsOf(commit);
        if (isAnyLower(offsets, known, hasLeftOut ? Long.MAX_VALUE : Long.MIN_VALUE)) {
            return true;
        }
        for (var each : offsets.long2LongEntrySet()) {
            if (known.size() < MAX_PARTITIONS || known.containsKey(each.getLongKey())) {
                known.put(each.getLongKey(), each.getLongValue());
            } else {
                hasLeftOut = true;
            }
        }
        highest = known;
        return false;
    }

    private static boolean isAnyLower(Long2LongMap offsets, Long2LongMap others, long ifUnknown) {
        return offsets.long2LongEntrySet().stream()
                .anyMatch(each -> each.getLongValue() < others.getOrDefault(each.getLongKey(), ifUnknown));
    }

    /** By a hash of the group, the generation and the partition. */
    private static Long2LongMap offsetsOf(OffsetCommitRequestData commit) {
        Long2LongMap offsets = new Long2LongOpenHashMap();
        for (var topic : commit.topics()) {
            long first = Hashing.murmur3_128(commit.generationIdOrMemberEpoch())
                    .hashUnencodedChars(topic.name() + " " + commit.groupId())
                    .asLong();
            topic.partitions().forEach(each -> offsets.put(first + each.partitionIndex(), each.committedOffset()));
        }
        return offsets;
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
