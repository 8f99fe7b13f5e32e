package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** For each carrier partition that writes to a topic, the lowest of its offsets that the topic would still take. */
public final class CarrierMarks implements FamilyPart {
    /** A stream without a mark may store nothing. */
    public static final long NONE = Long.MAX_VALUE;

    private static final int MAX_STREAMS = 4 * TopicNames.MAX_PARTITIONS;
    private static final int BASE_HEAP_BYTES = 40;

    /** Each stream, and then its mark. Most topics have one. */
    private long[] pairs = {};

    static CarrierMarks read(ByteReader in) {
        CarrierMarks marks = new CarrierMarks();
        marks.pairs = new long[2 * in.count()];
        for (int i = 0; i < marks.pairs.length; i += 2) {
            marks.pairs[i] = in.int64();
            marks.pairs[i + 1] = in.varint();
        }
        return marks;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.varint(pairs.length / 2);
        for (int i = 0; i < pairs.length; i += 2) {
            out.int64(pairs[i]).varint(pairs[i + 1]);
        }
    }

    public static long of(Topic topic, long stream) {
        CarrierMarks marks = in(topic);
        if (marks == null) {
            return NONE;
        }
        int place = marks.placeOf(stream);
        return place == marks.pairs.length ? NONE : marks.pairs[place + 1];
    }

    /** Its upper half names the partition. A member's carriers are prefixes of its name, so their lengths tell them apart. */
    public static long newStream(PartitionRef carrier, RandomGenerator random) {
        return (numberOf(carrier) << Integer.SIZE) + Integer.toUnsignedLong(random.nextInt());
    }

    /** False for the streams of early builds, which are wholly random. */
    public static boolean namesItsPartition(long stream, PartitionRef carrier) {
        return stream >> Integer.SIZE == numberOf(carrier);
    }

    private static long numberOf(PartitionRef carrier) {
        return (long) carrier.topic().length() * TopicNames.MAX_PARTITIONS + carrier.index();
    }

    /** The hashes of the carriers' partitions that may hold a promise of this member's, as far as their streams name them. */
    public static List<Long> carriersOf(Topic member) {
        return streamsOf(member)
                .mapToObj(stream -> carrierOf(member, stream))
                .filter(Objects::nonNull)
                .map(PartitionRef::hash)
                .distinct()
                .toList();
    }

    /** Whether a stream is too old to name its partition. */
    public static boolean hasUnknownCarriers(Topic member) {
        return streamsOf(member).anyMatch(stream -> carrierOf(member, stream) == null);
    }

    private static LongStream streamsOf(Topic member) {
        CarrierMarks marks = in(member);
        return marks == null
                ? LongStream.empty()
                : IntStream.range(0, marks.pairs.length / 2).mapToLong(i -> marks.pairs[2 * i]);
    }

    private static @Nullable PartitionRef carrierOf(Topic member, long stream) {
        int partition = (int) (stream >> Integer.SIZE);
        int nameLength = partition / TopicNames.MAX_PARTITIONS;
        return nameLength < 1 || nameLength >= member.name().length()
                ? null
                : PartitionRef.named(member.name().substring(0, nameLength), partition % TopicNames.MAX_PARTITIONS);
    }

    public static boolean areFull(Topic topic) {
        CarrierMarks marks = in(topic);
        return marks != null && marks.withRoomMade().length >= 2 * MAX_STREAMS;
    }

    /** Gives a stream its first mark. The topic must then be written whole. */
    public static void begin(Topic topic, long stream, long mark) {
        CarrierMarks marks = in(topic);
        if (marks != null) {
            marks.pairs = marks.withRoomMade();
        }
        set(topic, stream, mark);
    }

    /** At the limit each partition keeps its last two streams, since a late question may have put an ended one last. */
    private long[] withRoomMade() {
        if (pairs.length < 2 * MAX_STREAMS) {
            return pairs;
        }
        Map<Long, Integer> streams = new HashMap<>();
        long[] left = new long[pairs.length];
        int first = left.length;
        for (int i = pairs.length - 2; i >= 0; i -= 2) {
            if (streams.merge(pairs[i] >> Integer.SIZE, 1, Integer::sum) <= 2) {
                first -= 2;
                System.arraycopy(pairs, i, left, first, 2);
            }
        }
        return Arrays.copyOfRange(left, first, left.length);
    }

    /** The change must be logged too, and the topic put again. */
    public static void set(Topic topic, long stream, long mark) {
        CarrierMarks marks = Objects.requireNonNullElseGet(in(topic), CarrierMarks::new);
        if (topic.family instanceof FedOffset fed) {
            fed.marks = marks;
        } else {
            topic.family = marks;
        }
        int place = marks.placeOf(stream);
        if (place == marks.pairs.length) {
            marks.pairs = Arrays.copyOf(marks.pairs, place + 2);
            marks.pairs[place] = stream;
        }
        marks.pairs[place + 1] = mark;
    }

    public static void raise(Topic topic, long stream, long mark, OwnLog log) {
        set(topic, stream, mark);
        log.begin(RecordKind.MARK).int64(topic.hash()).int64(stream).varint(mark);
        log.end();
    }

    static @Nullable CarrierMarks in(Topic topic) {
        if (topic.family instanceof FedOffset fed) {
            return fed.marks;
        }
        return topic.family instanceof CarrierMarks marks ? marks : null;
    }

    @Override
    public int heapBytes() {
        return BASE_HEAP_BYTES + pairs.length * Long.BYTES;
    }

    private int placeOf(long stream) {
        int place = 0;
        while (place < pairs.length && pairs[place] != stream) {
            place += 2;
        }
        return place;
    }
}
