package io.cleave.lab.traffic;

import io.cleave.client.Attempt;
import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.RecordHandler;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.Ring;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Turns what clients are told into entries of the history. It judges nothing. Any thread may use it. */
final class HistoryRecorder {
    private static final int MAX_CLIENTS_PER_LIFE = 1 << 20;

    private final HistoryWriter history;
    private final TopicPlan plan;
    private final Payloads payloads;
    private final SocketShortage shortage;
    private final RecentTraffic recent;
    private final AtomicInteger clients;
    private volatile boolean liveReadersStopped;

    HistoryRecorder(
            HistoryWriter history, TopicPlan plan, Payloads payloads, SocketShortage shortage, RecentTraffic recent) {
        this.recent = recent;
        this.shortage = shortage;
        this.history = history;
        this.plan = plan;
        this.payloads = payloads;
        clients = new AtomicInteger(history.life() * MAX_CLIENTS_PER_LIFE);
    }

    ClientListener newListener() {
        return new Listener();
    }

    /** For a client that is kept on an old ring on purpose, or seldom used: its ring isn't one "in use". */
    ClientListener newBystanderListener() {
        return new Listener() {
            @Override
            public void ringChanged(Ring ring) {}
        };
    }

    /** @param afterEach runs when a record has been noted */
    RecordHandler handler(Entry.Reader reader, Runnable afterEach) {
        return new RecordHandler() {
            @Override
            public void onRecord(TopicRecord record) {
                long at = LabClock.now();
                int topic = plan.numberOf(record.topic());
                byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
                boolean belongs = payloads.topicOf(value) == topic;
                long number = belongs ? payloads.numberOf(value) : Entry.Read.FOREIGN;
                history.add(new Entry.Read(
                        topic, reader, record.offset(), number, belongs && payloads.isIntact(value), at));
                afterEach.run();
            }

            @Override
            public void onFailure(String topic, CleaveException failure) {
                if (reader == Entry.Reader.READ_BACK || !liveReadersStopped) {
                    history.add(
                            new Entry.Unreadable(plan.numberOf(topic), reader, String.valueOf(failure.getMessage())));
                }
            }
        };
    }

    /** For one of many readers of these topics, which the history doesn't tell apart. It begins at the given offsets. */
    RecordHandler furtherTail(Map<String, Long> offsets, Runnable afterEach) {
        RecordHandler noting = handler(Entry.Reader.FURTHER_TAIL, afterEach);
        Map<String, Long> next = new ConcurrentHashMap<>(offsets);
        return new RecordHandler() {
            @Override
            public void onRecord(TopicRecord record) {
                Long expected = next.put(record.topic(), record.offset() + 1);
                if (expected == null || expected != record.offset()) {
                    history.add(new Entry.Unreadable(
                            plan.numberOf(record.topic()),
                            Entry.Reader.FURTHER_TAIL,
                            "it got offset %d when %d was next".formatted(record.offset(), expected)));
                }
                noting.onRecord(record);
            }

            @Override
            public void onFailure(String topic, CleaveException failure) {
                noting.onFailure(topic, failure);
            }
        };
    }

    /** Closing a client fails its reads, which says nothing about the cluster. */
    void ignoreLiveReadersFailures() {
        liveReadersStopped = true;
    }

    private class Listener implements ClientListener {
        private final int client = clients.getAndIncrement();
        private final AtomicReference<Attempt> lastRelayed = recent.newClient();

        @Override
        public void attemptEnded(String topic, byte[] value, Attempt attempt, long offset) {
            Fate fate = switch (attempt.result()) {
                case STORED -> Fate.STORED;
                case REFUSED -> Fate.NOT_STORED;
                case UNKNOWN -> Fate.UNKNOWN;
            };
            if (attempt.relay() != Attempt.DIRECT) {
                lastRelayed.lazySet(attempt);
            }
            long sentAt = LabClock.fromNanoTime(attempt.sentAtNanos());
            history.add(new Entry.Attempted(
                    payloads.topicOf(value),
                    payloads.numberOf(value),
                    attempt.node(),
                    attempt.relay(),
                    fate,
                    sentAt,
                    LabClock.now()));
        }

        @Override
        public void outOfSockets(String problem) {
            shortage.report(problem);
        }

        @Override
        public void endReported(String topic, long end, int node, long askedAtNanos) {
            history.add(new Entry.EndReported(plan.numberOf(topic), end, node, LabClock.fromNanoTime(askedAtNanos)));
        }

        @Override
        public void ringChanged(Ring ring) {
            history.add(new Entry.RingTaken(client, ring.version(), LabClock.now()));
        }
    }
}
