package io.cleave.gateway.group;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection's requests about groups in order, although any may be refused and sent again.
 *
 * <p>A member's commits that follow each other are under way together, each with a single attempt. If one of them fails, it and all
 * behind it are sent again one at a time, since it would otherwise overwrite them. None of those has been answered by then.
 * Any other request waits until all before it are done.
 */
final class RequestLine {

    /** Sends a request until it is answered or given up, passes that on to the client, and then runs {@code done}. */
    interface Persistent {
        void send(Runnable done);
    }

    /** Sends a request once. Its outcome is what answers the client, or empty if it was refused or went unanswered. */
    interface Tentative {
        void send(Consumer<Optional<Runnable>> outcome);
    }

    private enum State {
        WAITING,
        TRYING,
        SUCCEEDED,
        FAILED,
        ALONE,
        DONE
    }

    private static final class Entry {
        final Persistent persistent;

        @Nullable
        Tentative tentative;

        State state = State.WAITING;
        Runnable answer = () -> {};

        Entry(@Nullable Tentative tentative, Persistent persistent) {
            this.tentative = tentative;
            this.persistent = persistent;
        }
    }

    private final Queue<Entry> line = new ArrayDeque<>();
    private boolean advancing;

    void add(Persistent request) {
        line.add(new Entry(null, request));
        advance();
    }

    void addCommit(Tentative firstAttempt, Persistent otherwise) {
        line.add(new Entry(firstAttempt, otherwise));
        advance();
    }

    /** A request may end within the call that sends it. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            boolean moved = true;
            while (moved) {
                moved = finishFirst() || startOver() || sendNext();
            }
        } finally {
            advancing = false;
        }
    }

    private boolean finishFirst() {
        Entry first = line.peek();
        if (first == null || (first.state != State.SUCCEEDED && first.state != State.DONE)) {
            return false;
        }
        line.remove();
        if (first.state == State.SUCCEEDED) {
            first.answer.run();
        }
        return true;
    }

    private boolean startOver() {
        if (line.isEmpty()
                || line.element().state != State.FAILED
                || line.stream().anyMatch(each -> each.state == State.TRYING)) {
            return false;
        }
        for (Entry each : line) {
            if (each.state != State.WAITING) {
                each.tentative = null;
                each.state = State.WAITING;
            }
        }
        return true;
    }

    private boolean sendNext() {
        Entry next = line.stream()
                .dropWhile(each -> each.state == State.TRYING || each.state == State.SUCCEEDED)
                .findFirst()
                .orElse(null);
        if (next == null || next.state != State.WAITING) {
            return false;
        }
        if (next.tentative != null) {
            next.state = State.TRYING;
            next.tentative.send(outcome -> {
                next.state = outcome.isPresent() ? State.SUCCEEDED : State.FAILED;
                next.answer = outcome.orElse(next.answer);
                advance();
            });
        } else if (next.equals(line.element())) {
            next.state = State.ALONE;
            next.persistent.send(() -> {
                next.state = State.DONE;
                advance();
            });
        }
        return next.state != State.WAITING;
    }
}
