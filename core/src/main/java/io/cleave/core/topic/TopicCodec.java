package io.cleave.core.topic;

import static io.cleave.core.ring.ItemFlags.DELETED;
import static io.cleave.core.ring.ItemFlags.HAS_ABORTS;
import static io.cleave.core.ring.ItemFlags.HAS_ARCHIVE;
import static io.cleave.core.ring.ItemFlags.HAS_CHANGES;
import static io.cleave.core.ring.ItemFlags.HAS_COUNT;
import static io.cleave.core.ring.ItemFlags.HAS_COUNTERS;
import static io.cleave.core.ring.ItemFlags.HAS_CROWD;
import static io.cleave.core.ring.ItemFlags.HAS_CURSOR;
import static io.cleave.core.ring.ItemFlags.HAS_FED_OFFSET;
import static io.cleave.core.ring.ItemFlags.HAS_FORGOTTEN;
import static io.cleave.core.ring.ItemFlags.HAS_MARKS;
import static io.cleave.core.ring.ItemFlags.HAS_SETTINGS;
import static io.cleave.core.ring.ItemFlags.HAS_TRANSACTIONS;
import static io.cleave.core.ring.ItemFlags.PARTITIONED;

import io.cleave.core.archive.Archive;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.List;
import java.util.Objects;

/** The stored form of a {@link Topic}, from the end of the header that all items have. */
public final class TopicCodec {
    /** A topic with any other flag is refused. */
    public static final int KNOWN_FLAGS = DELETED
            | HAS_FORGOTTEN
            | PARTITIONED
            | HAS_SETTINGS
            | HAS_COUNT
            | HAS_CHANGES
            | HAS_ARCHIVE
            | HAS_COUNTERS
            | HAS_TRANSACTIONS
            | HAS_ABORTS
            | HAS_MARKS
            | HAS_FED_OFFSET
            | HAS_CURSOR
            | HAS_CROWD;

    /** From level 6 on, a bit in the time of the last forgotten write says that {@link PushedOut} follows. */
    private static final long HAS_TRACES = 1L << 55;

    // The bits of the byte after the start. The second needs level 6.
    private static final int HAS_AGES = 1;
    private static final int WAS_EMPTIED = 2;

    private TopicCodec() {}

    public static Topic read(long hash, String name, int flags, ByteReader in) {
        Topic topic = readTrusted(hash, name, flags, in);
        if ((flags & HAS_CROWD) != 0) {
            ((ProducerCrowd) topic.producers).check();
        }
        return topic;
    }

    /** For bytes that this process has written. */
    static Topic readTrusted(long hash, String name, int flags, ByteReader in) {
        long life = in.int64();
        int partition = (flags & PARTITIONED) != 0 ? (int) in.varint() : 0;
        Partitioning partitioning =
                (flags & PARTITIONED) != 0 && partition == 0 ? Partitioning.read(in) : Partitioning.SINGLE;
        Topic topic =
                new Topic(new PartitionRef(name, partition, hash, life), (flags & DELETED) != 0, new IndexEdge(in));
        topic.partitioning = partitioning;
        if ((flags & HAS_FORGOTTEN) != 0) {
            long flagged = in.varint();
            topic.forgottenThroughSeconds = flagged & ~HAS_TRACES;
            topic.rare = topic.rare.withPushedOut((flagged & HAS_TRACES) != 0 ? PushedOut.read(in) : null);
        }
        if ((flags & HAS_SETTINGS) != 0) {
            topic.settings = TopicSettings.read(in);
            topic.deletedBefore = in.varint();
            int parts = in.int8();
            topic.rare = topic.rare.withEmptiedFrom((parts & WAS_EMPTIED) != 0 ? in.varint() : -1);
            topic.ages = (parts & HAS_AGES) != 0 ? RecordAges.read(in) : null;
        }
        if ((flags & HAS_COUNT) != 0) {
            long count = in.varint();
            if (count < 0 || count > TopicNames.MAX_PARTITIONS) {
                throw new MalformedException("a topic can't have " + count + " partitions");
            }
            topic.settings = topic.settings.withPartitions((int) count);
        }
        if ((flags & HAS_CHANGES) != 0) {
            topic.changes = ChangeRecord.read(in);
        }
        topic.archive = (flags & HAS_ARCHIVE) != 0 ? Archive.read(in) : null;
        if ((flags & HAS_COUNTERS) != 0) {
            topic.rare = topic.rare.withCounters(TopicCounters.read(in));
        }
        if ((flags & (HAS_TRANSACTIONS | HAS_ABORTS)) != 0) {
            topic.setTransactions(TopicTransactions.read(flags, in));
        }
        if ((flags & HAS_MARKS) != 0) {
            topic.family = CarrierMarks.read(in);
        } else if ((flags & HAS_CURSOR) != 0) {
            topic.family = CarrierCursor.read(in);
        }
        if ((flags & HAS_FED_OFFSET) != 0) {
            FedOffset.read(topic, in);
            topic.partitioning = in.int8() == 0 ? partitioning : partitioning.beingDeleted();
        }
        topic.end = in.varint();
        topic.bytesAppended = in.varint();
        topic.maxTimestamp = in.signedVarint();
        topic.producers = (flags & HAS_CROWD) != 0 ? ProducerCrowd.read(in) : readEachProducer(in);
        return topic;
    }

    private static Producers readEachProducer(ByteReader in) {
        ProducerState[] states = new ProducerState[in.count()];
        for (int i = 0; i < states.length; i++) {
            states[i] = new ProducerState(in.int64(), in);
            if (i > 0 && states[i].id <= states[i - 1].id) {
                throw new MalformedException("a topic's producers are out of order");
            }
        }
        return states.length > Producers.FEW ? ProducerCrowd.of(List.of(states)) : new FewProducers(states);
    }

    static int flagsOf(Topic topic, int formatLevel) {
        TopicTransactions transactions = topic.transactions();
        return (topic.isDeleted() ? DELETED : 0)
                | (transactions == null ? 0 : transactions.flags())
                | (topic.settings.version() > 0 || topic.deletedBefore > 0 || topic.ages != null ? HAS_SETTINGS : 0)
                | (topic.partition() > 0 || topic.partitioning.target() > 1 ? PARTITIONED : 0)
                | (topic.changes != null && formatLevel >= FormatLevel.SECOND ? HAS_CHANGES : 0)
                | (topic.settings.partitions() > 0 && formatLevel >= FormatLevel.SECOND ? HAS_COUNT : 0)
                | (topic.archive != null ? HAS_ARCHIVE : 0)
                | (topic.countersIfAny() != null && formatLevel >= FormatLevel.THIRD ? HAS_COUNTERS : 0)
                | (CarrierMarks.in(topic) != null ? HAS_MARKS : 0)
                | (topic.family instanceof FedOffset ? HAS_FED_OFFSET : 0)
                | (topic.family instanceof CarrierCursor ? HAS_CURSOR : 0)
                | (topic.producers instanceof ProducerCrowd && formatLevel >= FormatLevel.SEVENTH ? HAS_CROWD : 0)
                | (topic.hasForgotten() ? HAS_FORGOTTEN : 0);
    }

    static void writeBody(Topic topic, boolean withProducers, ByteWriter out, int flags, int formatLevel) {
        boolean isSixth = formatLevel >= FormatLevel.SIXTH;
        Producers producers = withProducers ? topic.producers : Producers.NONE;
        PushedOut pushedOut = withProducers && isSixth ? topic.rare.pushedOut() : null;
        out.int64(topic.life);
        if ((flags & PARTITIONED) != 0) {
            out.varint(topic.partition());
            if (topic.partition() == 0) {
                topic.partitioning.writeTo(out);
            }
        }
        topic.index.writeTo(out);
        if ((flags & HAS_FORGOTTEN) != 0) {
            out.varint(topic.forgottenThroughSeconds | (pushedOut == null ? 0 : HAS_TRACES));
            if (pushedOut != null) {
                pushedOut.writeTo(out);
            }
        }
        if ((flags & HAS_SETTINGS) != 0) {
            topic.settings.writeTo(out);
            boolean wasEmptied = isSixth && topic.rare.emptiedFrom() >= 0;
            out.varint(topic.deletedBefore).int8((topic.ages == null ? 0 : HAS_AGES) | (wasEmptied ? WAS_EMPTIED : 0));
            if (wasEmptied) {
                out.varint(topic.rare.emptiedFrom());
            }
            if (topic.ages != null) {
                topic.ages.writeTo(out);
            }
        }
        if ((flags & HAS_COUNT) != 0) {
            out.varint(topic.settings.partitions());
        }
        if ((flags & HAS_CHANGES) != 0) {
            Objects.requireNonNull(topic.changes).writeTo(out);
        }
        if ((flags & HAS_ARCHIVE) != 0) {
            Objects.requireNonNull(topic.archive).writeTo(out);
        }
        if ((flags & HAS_COUNTERS) != 0) {
            topic.counters().writeTo(out);
        }
        if ((flags & (HAS_TRANSACTIONS | HAS_ABORTS)) != 0) {
            Objects.requireNonNull(topic.transactions()).writeTo(out);
        }
        if (topic.family instanceof FedOffset fed) {
            if (fed.marks != null) {
                fed.marks.writeTo(out);
            }
            fed.writeTo(out);
            // Any member's deletion may wait for its feed, and only the first of several partitions stores its
            // partitioning.
            out.int8(topic.partitioning.deleting() ? 1 : 0);
        } else if (topic.family != null) {
            topic.family.writeTo(out);
        }
        out.varint(topic.end).varint(topic.bytesAppended).signedVarint(topic.maxTimestamp);
        if ((flags & HAS_CROWD) != 0) {
            ((ProducerCrowd) producers).writeTo(out);
        } else {
            producers.writeEach(out, formatLevel);
        }
    }
}
