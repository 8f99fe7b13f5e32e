package io.cleave.core.node.keep;

import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.PackTiers;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** An incarnation's logs of {@linkplain PackTiers packs}, each opened when it is first needed. Many topics' blocks share each entry. */
final class PackLogs {
    /** Each entry is padded to whole blocks on the disks, and nobody but a round waits for it. */
    private static final Duration LINGER = Duration.ofMillis(50);

    private static final int FULL_ENTRY_BYTES = 96 << 10;

    /** The same disks take the appends, which mustn't queue behind much. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 4;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Runnable whenFenced;
    private final Map<Integer, Pack> open = new TreeMap<>();
    private boolean isAbandoned;

    private final class Pack implements Logs.Listener {
        final OwnLog log;
        long dueAtNanos = Long.MAX_VALUE;
        volatile boolean isOutOfSpace;

        Pack(int tier) {
            long logId = PackTiers.logId(state.self, tier);
            log = new OwnLog(logId, environment.logs().open(logId, this), environment.clock(), LINGER);
        }

        void flush() {
            dueAtNanos = Long.MAX_VALUE;
            log.flushEntry();
        }

        @Override
        public void durable(long entries) {
            environment.mailbox().execute(() -> {
                if (!isAbandoned) {
                    log.durable(entries);
                }
            });
        }

        @Override
        public void full(boolean full) {
            isOutOfSpace = full;
        }

        @Override
        public void fenced() {
            whenFenced.run();
        }
    }

    /** @param whenFenced is called on any thread, and must end the incarnation, whose rewrites could otherwise never finish */
    PackLogs(OwnerState state, NodeEnvironment environment, Runnable whenFenced) {
        this.state = state;
        this.environment = environment;
        this.whenFenced = whenFenced;
    }

    RecordPosition add(int tier, RecordKind kind, byte[] body) {
        Pack pack = open.computeIfAbsent(tier, Pack::new);
        pack.log.raiseFormatLevel(state.log.formatLevel());
        pack.log.begin(kind).raw(body, 0, body.length);
        RecordPosition position = pack.log.end();
        pack.dueAtNanos = Math.min(pack.dueAtNanos, environment.clock().nanos() + LINGER.toNanos());
        if (pack.log.openBytes() >= FULL_ENTRY_BYTES) {
            pack.flush();
        }
        return position;
    }

    /** Runs the task once all that those tiers have been given is durable, or never. */
    void afterDurable(Iterator<Integer> tiers, Runnable task) {
        if (tiers.hasNext()) {
            Objects.requireNonNull(open.get(tiers.next())).log.afterDurable(() -> afterDurable(tiers, task));
        } else {
            task.run();
        }
    }

    /** A pack has disks of its own, which may be full while those of the node's log have room. */
    boolean isOutOfSpace() {
        return open.values().stream().anyMatch(pack -> pack.isOutOfSpace);
    }

    boolean isBehind() {
        long inFlight = 0;
        for (Pack pack : open.values()) {
            inFlight += pack.log.entriesCut() - pack.log.entriesDurable();
        }
        return inFlight >= MAX_ENTRIES_IN_FLIGHT;
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        long wakeAt = Long.MAX_VALUE;
        for (Pack pack : open.values()) {
            if (pack.dueAtNanos <= nowNanos) {
                pack.flush();
            }
            wakeAt = Math.min(wakeAt, pack.dueAtNanos);
        }
        return wakeAt;
    }

    void abandon() {
        isAbandoned = true;
        open.values().forEach(pack -> pack.log.abandon());
    }
}
