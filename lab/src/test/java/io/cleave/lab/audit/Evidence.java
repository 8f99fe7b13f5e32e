package io.cleave.lab.audit;

import io.cleave.core.ring.Ring;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Everything that clients and the operator sent and got back. Any thread may add. Times are from System.nanoTime. */
final class Evidence {
    static final String READ_BACK = "read-back";
    static final String TAIL = "tail";
    static final long NO_OFFSET = -1;

    enum Fate {
        ACKNOWLEDGED,
        NOT_STORED,
        UNKNOWN
    }

    /** A record's value: a name that no other has, and a checksum of the whole. */
    record Value(String name, long checksum) {
        static Value of(byte[] bytes) {
            int length = 0;
            while (length < bytes.length && bytes[length] != ' ') {
                length++;
            }
            CRC32 crc = new CRC32();
            crc.update(bytes);
            return new Value(new String(bytes, 0, length, StandardCharsets.US_ASCII), crc.getValue());
        }
    }

    /** {@code turn} rises with each append of its writer. Only kcat acknowledges without giving an offset. */
    record Sent(String writer, long turn, String topic, Value value, long at) {}

    record Answer(Sent sent, Fate fate, long offset, long at) {}

    /** What one reader got from one topic, in order. */
    sealed interface Step {
        String reader();

        String topic();
    }

    record Got(String reader, String topic, long offset, Value value) implements Step {}

    /** The reader was told that the topic now starts here. */
    record Start(String reader, String topic, long offset, long at) implements Step {}

    record End(String topic, long offset, long askedAt, long at) {}

    record Accepted(String topic, int node, long sentAt, long at) {}

    record Routed(String client, Ring ring) {}

    record Look(long askedAt, long at, StatusView status, List<PartitionView> partitions, List<SplitView> splits) {}

    /** Of a backup that was older than the store. */
    record Restore(long backupBeganAt, long storeLostAt) {}

    final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
    final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    final Queue<End> ends = new ConcurrentLinkedQueue<>();
    final Queue<Accepted> accepted = new ConcurrentLinkedQueue<>();
    final Queue<Routed> rings = new ConcurrentLinkedQueue<>();
    final Queue<Look> looks = new ConcurrentLinkedQueue<>();
    final Queue<Restore> restores = new ConcurrentLinkedQueue<>();
    final Set<CommitView> commits = ConcurrentHashMap.newKeySet();
    final Set<Long> abortsGranted = ConcurrentHashMap.newKeySet();
    final Set<String> deleted = ConcurrentHashMap.newKeySet();

    /** Who got a list of topics, once for each list. */
    final Queue<String> lists = new ConcurrentLinkedQueue<>();

    /** What {@link #TAIL} follows, from the first record to the last. */
    final Set<String> followed = ConcurrentHashMap.newKeySet();

    /** What is wrong on its face, such as a crash or an error that a client should never get. */
    final Queue<String> complaints = new ConcurrentLinkedQueue<>();

    /** Topics whose read-back failed, which is a complaint of its own. Nothing is known of their ends. */
    final Set<String> notReadBack = ConcurrentHashMap.newKeySet();

    /** Why the audit stopped before it had read everything back, if it did. */
    volatile @Nullable String unfinished;

    /** What {@link #tell} has printed. */
    final Queue<String> story = new ConcurrentLinkedQueue<>();

    private final long began = System.nanoTime();

    void answer(Sent append, Fate fate, long offset) {
        answers.add(new Answer(append, fate, offset, System.nanoTime()));
    }

    void tell(String what) {
        String line =
                "%tT.%<tL %5.1f %s".formatted(System.currentTimeMillis(), (System.nanoTime() - began) / 1e9, what);
        System.out.println(line);
        story.add(line);
    }

    void complain(String what) {
        tell("WRONG: " + what);
        complaints.add(what);
    }
}
