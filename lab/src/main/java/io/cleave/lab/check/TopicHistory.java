package io.cleave.lab.check;

import static io.cleave.lab.check.AppendHistory.NEVER;
import static io.cleave.lab.check.AppendHistory.NOWHERE;

import io.cleave.core.ring.HashRange;
import io.cleave.lab.check.Findings.Count;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.Entry.Reader;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one topic's entries in the order in which they happened, and reports what is wrong with any one of them.
 * {@link TopicAudit} then judges the whole.
 */
final class TopicHistory {
    /** A client hands a read's records over within microseconds of each other. No fetch is as quick. */
    private static final long SAME_READ_MICROS = 100;

    final Entry.Named topic;
    final Long2ObjectMap<AppendHistory> appends = new Long2ObjectLinkedOpenHashMap<>(2);

    /** What the read-back found, in order. */
    final List<AppendHistory> stored = new ArrayList<>();

    final List<Entry.EndReported> ends = new ArrayList<>();
    long readBackEnd;
    boolean unreadable;
    long lastHeardAt;

    /** The offset that the live reader should get next, if there is one. */
    long tailNext = NOWHERE;

    /** The group's acknowledged commits. Its members only ever read on, so each is at least the one before. */
    private final List<Entry.Committed> commits = new ArrayList<>();

    private Entry.@Nullable Read lastLiveRead;
    private long lastBatchSentAt;

    final List<Ownership.Grant> grants;
    private final IntPredicate wasCutShort;
    private final Tally tally;

    /** @param wasCutShort whether the history lacks the end of a life of the load */
    TopicHistory(Entry.Named topic, Ownership ownership, IntPredicate wasCutShort, Tally tally) {
        this.topic = topic;
        this.grants = ownership.grantsOf(topic.hash());
        this.wasCutShort = wasCutShort;
        this.tally = tally;
    }

    void add(Entry entry) {
        if (entry instanceof Entry.Sent sent) {
            appends.put(
                    sent.number(),
                    new AppendHistory(sent.number(), sent.writer(), sent.bytes(), sent.dueAt(), sent.at()));
            tally.recordWait(Waits.Of.LATENESS, sent.dueAt(), sent.at());
        } else if (entry instanceof Entry.Attempted attempt) {
            attempted(attempt);
        } else if (entry instanceof Entry.Answered answer) {
            AppendHistory append = appends.get(answer.number());
            append.fate = answer.fate();
            append.answeredAt = answer.at();
            append.acknowledgedOffset = answer.offset();
        } else if (entry instanceof Entry.Read read) {
            read(read);
        } else if (entry instanceof Entry.EndReported end) {
            ends.add(end);
        } else if (entry instanceof Entry.Committed commit) {
            commits.add(commit);
        } else if (entry instanceof Entry.CommitFetched fetched) {
            checkCommit(fetched);
        } else if (entry instanceof Entry.Followed followed) {
            tailNext = followed.offset();
        } else if (entry instanceof Entry.Unreadable failure) {
            unreadable |= failure.reader() == Reader.READ_BACK;
            report(
                    Violation.UNREADABLE,
                    () -> "the %s failed: %s".formatted(nameOf(failure.reader()), failure.reason()));
        } else if (entry instanceof Entry.Named) {
            // A new life of the load begins, and it will read everything back afresh.
            stored.forEach(append -> append.readBackOffset = NOWHERE);
            stored.clear();
            commits.clear();
            readBackEnd = 0;
        }
    }

    private void attempted(Entry.Attempted attempt) {
        lastHeardAt = attempt.at();
        AppendHistory append = appends.get(attempt.number());
        append.firstAttemptAt = Math.min(append.firstAttemptAt, attempt.sentAt());
        if (attempt.fate() == Fate.NOT_STORED) {
            tally.count(Count.ATTEMPTS_REFUSED);
            return;
        }
        if (attempt.fate() == Fate.STORED && tally.waits.isTimed(append.dueAt - tally.moments.clockStart())) {
            sample(append, attempt);
        }
        append.storableAt = Math.min(append.storableAt, attempt.sentAt());
        if (attempt.fate() != Fate.STORED) {
            tally.count(Count.ATTEMPTS_UNKNOWN);
        } else if (attempt.node() != Entry.Attempted.UNSEEN_NODE) {
            tally.acknowledgements.check(topic.name(), grants, attempt);
            append.beginsBatch = attempt.sentAt() != lastBatchSentAt;
            lastBatchSentAt = attempt.sentAt();
        }
    }

    private void sample(AppendHistory append, Entry.Attempted last) {
        // The client reads its clock once for a whole round of sending, which may have begun before this append came.
        long first = Math.max(append.sentAt, append.firstAttemptAt);
        long lastSentAt = Math.max(first, last.sentAt());
        tally.waitSamples.record(
                topic.hot(),
                HashCommon.murmurHash3(topic.hash() + append.number),
                new WaitSamples.Sample(
                        last.node() == Entry.Attempted.UNSEEN_NODE ? Ownership.ownerAt(last.at(), grants) : last.node(),
                        last.relay(),
                        last.at(),
                        append.sentAt - append.dueAt,
                        first - append.sentAt,
                        lastSentAt - first,
                        last.at() - lastSentAt));
    }

    private void read(Entry.Read read) {
        lastHeardAt = read.at();
        if (read.reader() == Reader.READ_BACK) {
            checkFollows(readBackEnd, read);
            readBackEnd = read.offset() + 1;
        } else if (read.reader() == Reader.TAIL) {
            checkFollows(tailNext, read);
            tailNext = read.offset() + 1;
        }
        AppendHistory append = appendOf(read);
        if (append == null) {
            report(
                    Violation.INVENTED,
                    () -> "the %s got a record at offset %d that nobody sent to this topic"
                            .formatted(nameOf(read.reader()), read.offset()));
            return;
        }
        if (!read.intact()) {
            report(
                    Violation.ALTERED,
                    () -> "the %s got append %d at offset %d with other bytes than were sent"
                            .formatted(nameOf(read.reader()), read.number(), read.offset()));
        }
        if (read.reader() == Reader.READ_BACK) {
            readBack(append, read);
        } else {
            seenLive(append, read);
        }
    }

    private void checkCommit(Entry.CommitFetched fetched) {
        tally.count(Count.COMMITS_CHECKED);
        int latest = commits.size() - 1;
        while (latest >= 0 && commits.get(latest).at() >= fetched.askedAt()) {
            latest--;
        }
        if (latest >= 0 && commits.get(latest).offset() > fetched.offset()) {
            Entry.Committed lost = commits.get(latest);
            report(
                    Violation.COMMIT_WENT_BACK,
                    () -> "the group's offset was %d when asked at %s, but %d was acknowledged at %s"
                            .formatted(
                                    fetched.offset(),
                                    tally.moments.format(fetched.askedAt()),
                                    lost.offset(),
                                    tally.moments.format(lost.at())));
        }
        if (fetched.offset() > tailNext) {
            report(
                    Violation.COMMIT_INVENTED,
                    () -> "the group's offset was %d, but it had read only up to %d"
                            .formatted(fetched.offset(), tailNext));
        }
    }

    private void checkFollows(long expected, Entry.Read read) {
        if (read.offset() != expected) {
            report(
                    read.offset() > expected ? Violation.LOST : Violation.DUPLICATED,
                    () -> "the %s got offset %d when %d was next"
                            .formatted(nameOf(read.reader()), read.offset(), expected));
        }
    }

    private @Nullable AppendHistory appendOf(Entry.Read read) {
        AppendHistory append = appends.get(read.number());
        if (append == null && read.intact() && wasCutShort.test((int) (read.number() / Entry.NUMBERS_PER_LIFE))) {
            // It was sent, as its payload proves, but the note of that died with the load machine.
            append = new AppendHistory(
                    read.number(), AppendHistory.UNKNOWN_WRITER, 0, Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);
            appends.put(read.number(), append);
        }
        return append;
    }

    private void readBack(AppendHistory append, Entry.Read read) {
        if (append.readBackOffset != NOWHERE) {
            report(
                    Violation.DUPLICATED,
                    () -> "append %d is stored at offsets %d and %d"
                            .formatted(append.number, append.readBackOffset, read.offset()));
            return;
        }
        append.readBackOffset = read.offset();
        if (append.isAcknowledged() && append.acknowledgedOffset == NOWHERE) {
            // A carrier doesn't tell the offset, but promises that the record had it by then.
            append.acknowledgedOffset = read.offset();
        }
        stored.add(append);
    }

    private void seenLive(AppendHistory append, Entry.Read read) {
        if (append.seenAt == NEVER) {
            append.seenOffset = read.offset();
            append.seenAt = read.at();
        } else if (append.seenOffset != read.offset()) {
            report(
                    Violation.DUPLICATED,
                    () -> "readers saw append %d at offsets %d and %d"
                            .formatted(append.number, append.seenOffset, read.offset()));
        }
        if (read.reader() != Reader.REPLAY) {
            append.deliveries++;
            append.readsBegun += continuesLastRead(read) ? 0 : 1;
            lastLiveRead = read;
            tally.count(Count.RECORDS_TAILED);
            tally.recordWait(Waits.Of.TAIL, append.dueAt, read.at());
        } else {
            tally.count(Count.RECORDS_REPLAYED);
        }
    }

    private boolean continuesLastRead(Entry.Read read) {
        return lastLiveRead != null
                && read.offset() == lastLiveRead.offset() + 1
                && read.at() - lastLiveRead.at() <= SAME_READ_MICROS;
    }

    boolean isOrphaned(AppendHistory append) {
        return append.fate == null && wasCutShort.test(append.life());
    }

    void report(Violation kind, Supplier<String> evidence) {
        tally.violations.add(
                kind, () -> "%s (hash %s): %s".formatted(topic.name(), HashRange.format(topic.hash()), evidence.get()));
    }

    private static String nameOf(Reader reader) {
        return reader.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
