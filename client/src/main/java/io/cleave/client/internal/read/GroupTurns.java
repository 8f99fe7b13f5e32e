package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** Runs each group's operations one after another, so that a retried commit can't overwrite a later one. */
public final class GroupTurns implements Activity {
    private final Transport transport;
    private final Clock clock;
    private final long timeoutNanos;
    private final TopicRequests<GroupOffsets.Operation<?>> requests;
    private final Map<String, Line> lines = new HashMap<>();

    /** Those with no operation under way. They are served in a loop, since thousands of nested calls would overflow the stack. */
    private final Queue<Line> idle = new ArrayDeque<>();

    private static final class Line {
        final String group;
        final Queue<GroupOffsets.Operation<?>> waiting = new ArrayDeque<>();

        /** Waiting behind operations that succeed is no sign of trouble, so each success starts the timeout again. */
        long earliestDeadlineNanos = Long.MIN_VALUE;

        Line(String group) {
            this.group = group;
        }
    }

    public GroupTurns(Transport transport, Clock clock, Duration timeout) {
        this.transport = transport;
        this.clock = clock;
        timeoutNanos = timeout.toNanos();
        requests = new TopicRequests<>(transport, clock, new GroupOffsets(), timeout);
    }

    public void add(GroupOffsets.Operation<?> operation) {
        Line line = lines.get(operation.group);
        if (line == null) {
            line = new Line(operation.group);
            lines.put(line.group, line);
            idle.add(line);
        }
        operation.deadlineNanos = clock.nanos() + timeoutNanos;
        line.waiting.add(operation);
    }

    @Override
    public long poll() {
        long next;
        do {
            while (!idle.isEmpty()) {
                startNext(idle.remove());
            }
            next = requests.poll();
        } while (!idle.isEmpty());
        return next;
    }

    private void startNext(Line line) {
        GroupOffsets.Operation<?> operation = line.waiting.poll();
        if (operation == null) {
            lines.remove(line.group);
            return;
        }
        var unused = operation.result.whenComplete((value, failure) -> {
            if (failure == null) {
                line.earliestDeadlineNanos = clock.nanos() + timeoutNanos;
            }
            idle.add(line);
        });
        long deadlineNanos = Math.max(operation.deadlineNanos, line.earliestDeadlineNanos);
        if (deadlineNanos <= clock.nanos()) {
            fail(operation, transport.timeoutReason());
        } else {
            requests.add(operation, deadlineNanos);
        }
    }

    @Override
    public void ringChanged() {
        requests.ringChanged();
    }

    @Override
    public void close() {
        requests.close();
        lines.values().forEach(line -> line.waiting.forEach(operation -> fail(operation, "the client was closed")));
        lines.clear();
        idle.clear();
    }

    private static void fail(GroupOffsets.Operation<?> operation, String reason) {
        operation.fail(new CleaveException(operation.subject() + ": " + reason));
    }
}
