package io.cleave.core.listing;

import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Gathers one page. The table only says whom to ask: each answer names the hashes that it vouches for, and the page
 * grows only by the slice that begins where the page ends. So a stale table costs time, and never leaves a gap.
 */
final class PageScan {
    private static final int MAX_QUESTIONS = 64;
    private static final int MAX_QUESTIONS_PER_NODE = 16;
    private static final int NOBODY = -1;
    private static final long REPEAT_AFTER_SILENCE_NANOS =
            Duration.ofMillis(500).toNanos();
    private static final long REPEAT_AFTER_REFUSAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long DOUBT_TABLE_AFTER_NANOS = Duration.ofMillis(250).toNanos();

    /** A range that no owner has answered for yet. */
    private static final class Question {
        final HashRange range;
        int awaitedNode = NOBODY;
        long firstAskedNanos;
        long repeatAtNanos;
        boolean asked;

        Question(HashRange range) {
            this.range = range;
        }
    }

    private record Slice(long last, List<TopicInfo> topics, long bytes) {}

    private final long id;
    private final ListQuery query;
    private final Network network;
    private final long deadlineNanos;

    /** These two are keyed by first hash. Together they cover the ring from {@code next} up to {@code unasked}. */
    private final TreeMap<Long, Question> questions = new TreeMap<>();

    private final Map<Long, Slice> slicesAhead = new HashMap<>();
    private final List<TopicInfo> topics = new ArrayList<>();
    private long bytes;
    private long namesReceived;
    private long bytesReceived;
    private OptionalLong next;
    private OptionalLong unasked;
    private boolean full;

    /** Grows as partitions prove to be small, so that a page within one large partition fetches nothing in vain. */
    private int window;

    PageScan(long id, ListQuery query, Network network, long nowNanos) {
        this.id = id;
        this.query = query;
        this.network = network;
        deadlineNanos = nowNanos + query.timeout().toNanos();
        next = OptionalLong.of(query.from());
        unasked = next;
        // A list that leaves the large families out is short, but must look at every partition.
        window = query.excluded().isEmpty() ? 1 : MAX_QUESTIONS;
    }

    /** Sends the questions that are due. */
    void ask(Table table, long nowNanos) {
        while (unasked.isPresent() && questions.size() < window && hasRoomAhead()) {
            long first = unasked.getAsLong();
            long last = table.partitionOf(first).range().last();
            questions.put(first, new Question(new HashRange(first, last)));
            unasked = after(last);
        }
        Map<Integer, Integer> awaited = new HashMap<>();
        for (Question question : questions.values()) {
            if (!isDue(question, nowNanos)) {
                awaited.merge(question.awaitedNode, 1, Integer::sum);
            }
        }
        for (Question question : questions.values()) {
            int node = table.routeOf(question.range.first()).node();
            if (isDue(question, nowNanos) && awaited.merge(node, 1, Integer::sum) <= MAX_QUESTIONS_PER_NODE) {
                send(question, table, node, nowNanos);
            }
            if (!hasRoomAhead()) {
                break;
            }
        }
    }

    /** Any attempt's answer will do, however late, since every attempt was made after the listing began. */
    void listed(HashRange covered, List<TopicInfo> found) {
        Question question = questions.get(covered.first());
        if (question == null || covered.last() > question.range.last()) {
            return;
        }
        questions.remove(covered.first());
        if (covered.last() < question.range.last()) {
            HashRange rest = new HashRange(covered.last() + 1, question.range.last());
            questions.put(rest.first(), new Question(rest));
        } else {
            window = Math.min(MAX_QUESTIONS, window + 1);
        }
        Slice slice = new Slice(
                covered.last(),
                found,
                found.stream().mapToLong(topic -> topic.name().length()).sum());
        slicesAhead.put(covered.first(), slice);
        namesReceived += found.size();
        bytesReceived += slice.bytes();
        extendPage();
    }

    void refused(long first, long nowNanos) {
        Question question = questions.get(first);
        if (question != null) {
            question.awaitedNode = NOBODY;
            question.repeatAtNanos = nowNanos + REPEAT_AFTER_REFUSAL_NANOS;
        }
    }

    boolean doubtsTable(long nowNanos) {
        return questions.values().stream()
                .anyMatch(question -> question.asked && nowNanos - question.firstAskedNanos > DOUBT_TABLE_AFTER_NANOS);
    }

    boolean isOver(long nowNanos) {
        return next.isEmpty() || full || nowNanos - deadlineNanos >= 0;
    }

    ListPage page() {
        return new ListPage(topics, next, next.isPresent() && !full);
    }

    private void extendPage() {
        while (next.isPresent() && !full && slicesAhead.containsKey(next.getAsLong())) {
            Slice slice = slicesAhead.remove(next.getAsLong());
            full = topics.size() + slice.topics().size() > query.maxNames() || bytes + slice.bytes() > query.maxBytes();
            if (!full) {
                topics.addAll(slice.topics());
                bytes += slice.bytes();
                next = after(slice.last());
            }
        }
    }

    /** Once more has come than the page can hold, only the question at the page's end is worth asking. */
    private boolean hasRoomAhead() {
        return namesReceived <= query.maxNames() && bytesReceived <= query.maxBytes();
    }

    private void send(Question question, Table table, int node, long nowNanos) {
        if (!question.asked) {
            question.asked = true;
            question.firstAskedNanos = nowNanos;
        }
        Member owner = table.member(node);
        if (owner == null || !owner.live()) {
            refused(question.range.first(), nowNanos);
            return;
        }
        question.awaitedNode = node;
        question.repeatAtNanos = nowNanos + REPEAT_AFTER_SILENCE_NANOS;
        network.send(
                owner.info().peer(),
                new Directory.ListTopics(
                        id, question.range, query.prefixes(), query.excluded(), query.maxNames(), query.reader()));
    }

    private static boolean isDue(Question question, long nowNanos) {
        return !question.asked || nowNanos - question.repeatAtNanos >= 0;
    }

    private static OptionalLong after(long hash) {
        return hash == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(hash + 1);
    }
}
