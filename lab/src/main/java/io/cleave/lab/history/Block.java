package io.cleave.lab.history;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The bytes of a run of entries: a tag, the topic, then varints. Each time is written as its distance from the one
 * before, which is why a block is read from its start. An entry takes about ten bytes.
 */
final class Block {
    private static final int NAMED = 0;
    private static final int SENT = 1;
    private static final int ATTEMPTED = 2;
    private static final int ANSWERED = 3;
    private static final int FOLLOWED = 4;
    private static final int READ = 5;
    private static final int UNREADABLE = 6;
    private static final int END_REPORTED = 7;
    private static final int RING_TAKEN = 8;
    private static final int COMMITTED = 9;
    private static final int COMMIT_FETCHED = 10;
    private static final int REBALANCED = 11;
    private static final int DELETED = 12;
    private static final int TRANSACTED = 13;
    private static final int TORN = 14;
    private static final int CAUGHT_UP = 15;

    /** The tag's low bits hold the kind of entry, then come a fate or a reader, and last a flag. */
    private static final int CHOICE_SHIFT = 4;

    private static final int FLAG = 0x80;
    private static final List<Entry.Fate> FATES = List.of(Entry.Fate.values());
    private static final List<Entry.Reader> READERS = List.of(Entry.Reader.values());

    private Block() {}

    static final class Encoder {
        private final ByteWriter out = new ByteWriter(1024);
        private long previousTime;

        int size() {
            return out.size();
        }

        /** Ends this block and begins the next. */
        byte[] take() {
            byte[] block = out.toBytes();
            out.truncate(0);
            previousTime = 0;
            return block;
        }

        void add(Entry entry) {
            if (entry instanceof Entry.Sent sent) {
                begin(SENT, 0, sent).varint(sent.number()).varint(sent.writer()).varint(sent.bytes());
                time(sent.at()).signedVarint(sent.at() - sent.dueAt());
            } else if (entry instanceof Entry.Attempted tried) {
                begin(ATTEMPTED, tried.fate().ordinal(), tried)
                        .varint(tried.number())
                        .signedVarint(tried.node())
                        .signedVarint(tried.relay());
                time(tried.at()).signedVarint(tried.at() - tried.sentAt());
            } else if (entry instanceof Entry.Answered answer) {
                begin(ANSWERED, answer.fate().ordinal(), answer).varint(answer.number());
                time(answer.at()).signedVarint(answer.offset() - answer.number());
            } else if (entry instanceof Entry.Read read) {
                begin(READ | (read.intact() ? FLAG : 0), read.reader().ordinal(), read)
                        .varint(read.number());
                time(read.at()).signedVarint(read.offset() - read.number());
            } else if (entry instanceof Entry.EndReported end) {
                begin(END_REPORTED, 0, end).varint(end.end()).signedVarint(end.node());
                time(end.askedAt());
            } else if (entry instanceof Entry.Named named) {
                begin(NAMED | (named.hot() ? FLAG : 0), 0, named)
                        .string(named.name())
                        .int64(named.hash());
            } else if (entry instanceof Entry.Followed followed) {
                begin(FOLLOWED, 0, followed).varint(followed.offset());
            } else if (entry instanceof Entry.Unreadable failure) {
                begin(UNREADABLE, failure.reader().ordinal(), failure).string(failure.reason());
            } else if (entry instanceof Entry.Committed commit) {
                begin(COMMITTED, 0, commit).varint(commit.offset());
                time(commit.at());
            } else if (entry instanceof Entry.CommitFetched fetched) {
                begin(COMMIT_FETCHED, 0, fetched).signedVarint(fetched.offset());
                time(fetched.askedAt());
            } else if (entry instanceof Entry.Rebalanced rebalance) {
                begin(REBALANCED, 0, rebalance).varint(rebalance.generation());
                time(rebalance.at());
            } else if (entry instanceof Entry.Deleted deleted) {
                begin(DELETED, 0, deleted).string(deleted.name()).varint(deleted.end());
            } else if (entry instanceof Entry.Transacted ended) {
                begin(TRANSACTED, ended.fate().ordinal(), ended);
                time(ended.at()).signedVarint(ended.at() - ended.dueAt());
            } else if (entry instanceof Entry.CaughtUp read) {
                begin(CAUGHT_UP, 0, read)
                        .varint(read.records())
                        .varint(read.gap())
                        .varint(read.topicGap());
                time(read.at());
            } else if (entry instanceof Entry.Torn torn) {
                begin(TORN, 0, torn).string(torn.evidence());
            } else {
                Entry.RingTaken ring = (Entry.RingTaken) entry;
                begin(RING_TAKEN, 0, ring).varint(ring.client()).varint(ring.version());
                time(ring.at());
            }
        }

        private ByteWriter begin(int kind, int choice, Entry entry) {
            return out.int8(kind | choice << CHOICE_SHIFT).varint(entry.topic());
        }

        private ByteWriter time(long time) {
            out.signedVarint(time - previousTime);
            previousTime = time;
            return out;
        }
    }

    static final class Decoder {
        private final ByteReader in;
        private long time;

        Decoder(byte[] block) {
            in = new ByteReader(block);
        }

        void forEach(Consumer<Entry> consumer) {
            while (in.remaining() > 0) {
                consumer.accept(next());
            }
        }

        private Entry next() {
            int tag = in.int8();
            int choice = (tag & ~FLAG) >>> CHOICE_SHIFT;
            boolean flag = (tag & FLAG) != 0;
            int topic = (int) in.varint();
            return switch (tag & ((1 << CHOICE_SHIFT) - 1)) {
                case NAMED -> new Entry.Named(topic, in.string(), in.int64(), flag);
                case SENT ->
                    new Entry.Sent(topic, in.varint(), (int) in.varint(), (int) in.varint(), earlierTime(), time);
                case ATTEMPTED ->
                    new Entry.Attempted(
                            topic,
                            in.varint(),
                            (int) in.signedVarint(),
                            (int) in.signedVarint(),
                            FATES.get(choice),
                            earlierTime(),
                            time);
                case ANSWERED -> {
                    long number = in.varint();
                    yield new Entry.Answered(topic, number, FATES.get(choice), offsetNear(number), time);
                }
                case READ -> {
                    long number = in.varint();
                    yield new Entry.Read(topic, READERS.get(choice), offsetNear(number), number, flag, time);
                }
                case FOLLOWED -> new Entry.Followed(topic, in.varint());
                case UNREADABLE -> new Entry.Unreadable(topic, READERS.get(choice), in.string());
                case END_REPORTED -> new Entry.EndReported(topic, in.varint(), (int) in.signedVarint(), nextTime());
                case RING_TAKEN -> new Entry.RingTaken((int) in.varint(), in.varint(), nextTime());
                case COMMITTED -> new Entry.Committed(topic, in.varint(), nextTime());
                case COMMIT_FETCHED -> new Entry.CommitFetched(topic, in.signedVarint(), nextTime());
                case REBALANCED -> new Entry.Rebalanced((int) in.varint(), nextTime());
                case DELETED -> new Entry.Deleted(in.string(), in.varint());
                case TRANSACTED -> new Entry.Transacted(FATES.get(choice), earlierTime(), time);
                case CAUGHT_UP -> new Entry.CaughtUp((int) in.varint(), in.varint(), in.varint(), nextTime());
                case TORN -> new Entry.Torn(in.string());
                default -> throw new MalformedException("a history has an entry with the unknown tag " + tag);
            };
        }

        private long nextTime() {
            time += in.signedVarint();
            return time;
        }

        /** Reads the entry's time, and then one that lies before it. */
        private long earlierTime() {
            return nextTime() - in.signedVarint();
        }

        /** Reads the entry's time, and then its offset. */
        private long offsetNear(long number) {
            nextTime();
            return number + in.signedVarint();
        }
    }
}
