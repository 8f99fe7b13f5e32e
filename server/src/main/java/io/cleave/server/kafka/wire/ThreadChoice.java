package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.memory.BulkAppends;
import org.jspecify.annotations.Nullable;

/**
 * Which thread one connection should be on. It begins on one that wakes for every request. If it brings only small appends, it may
 * join the other quiet writers, whose thread has {@link ClockedReads}. For the connection's thread.
 */
public final class ThreadChoice {
    /** After a large append, so that a writer of mixed sizes doesn't move to and fro. */
    static final int SMALL_APPENDS_TO_RETURN = 64;

    public record Quiet(PortThread thread, ClockedReads reads) {}

    final PortThread prompt;
    private final @Nullable Quiet quiet;
    private boolean needsPromptReads;
    private int smallAppendsOwed;

    /** @param quiet null in a gateway, which has no log */
    public ThreadChoice(PortThread prompt, @Nullable Quiet quiet) {
        this.prompt = prompt;
        this.quiet = quiet;
    }

    /** It has brought something that doesn't wait for the log's next write, or wouldn't be ready for that. */
    void readPromptly() {
        needsPromptReads = true;
    }

    /** Call it once each request has begun. */
    PortThread after(Api api, int bytes, PortThread current, long nowNanos) {
        if (quiet == null) {
            return prompt;
        }
        if (api != Api.PRODUCE) {
            // Stock producers ask these on any of their connections.
            needsPromptReads |= api != Api.METADATA && api != Api.API_VERSIONS && api != Api.INIT_PRODUCER_ID;
            return needsPromptReads ? prompt : current;
        }
        smallAppendsOwed = bytes < BulkAppends.MIN_BYTES ? Math.max(0, smallAppendsOwed - 1) : SMALL_APPENDS_TO_RETURN;
        if (needsPromptReads || smallAppendsOwed > 0) {
            return prompt;
        }
        boolean isQuiet = current.equals(prompt) ? quiet.reads.admits(nowNanos) : !quiet.reads.sheds();
        return isQuiet ? quiet.thread : prompt;
    }
}
