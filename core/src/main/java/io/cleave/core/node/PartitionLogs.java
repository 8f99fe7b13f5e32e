package io.cleave.core.node;

import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.ring.HashRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A log and a checkpoint for each partition. A split's children keep their parent's log while they stay on the node.
 * Stages and adoptions still go to the node's log, and no heir reads these.
 */
final class PartitionLogs {
    private final Estate estate;
    private final Surroundings world;
    private final NodeSettings settings;
    private final Logs.Listener owner;
    private final Map<OwnLog, Checkpointer> checkpointers = new LinkedHashMap<>();

    PartitionLogs(Estate estate, Surroundings world, NodeSettings settings, Logs.Listener owner) {
        this.estate = estate;
        this.world = world;
        this.settings = settings;
        this.owner = owner;
    }

    OwnLog open(HashRange range) {
        long logId = estate.self.logId(checkpointers.size() + 1);
        Relay relay = new Relay();
        OwnLog log = new OwnLog(logId, world.logs().open(logId, relay), world.clock(), settings.linger());
        relay.log = log;
        checkpointers.put(log, new Checkpointer(estate, log, range, world.clock(), settings));
        return log;
    }

    /** Writes what is due, and returns when to be called again. */
    long step(long now) {
        long wakeAt = Long.MAX_VALUE;
        for (OwnLog log : checkpointers.keySet()) {
            if (log.isFull() || log.dueAtNanos() <= now) {
                cutEntry(log);
            }
            wakeAt = Math.min(wakeAt, log.dueAtNanos());
        }
        return wakeAt;
    }

    void cutEntry(OwnLog log) {
        Objects.requireNonNull(checkpointers.get(log)).step();
        log.cut();
    }

    long entriesCut() {
        return checkpointers.keySet().stream().mapToLong(OwnLog::entriesCut).sum();
    }

    void abandon() {
        checkpointers.keySet().forEach(OwnLog::abandon);
    }

    private final class Relay implements Logs.Listener {
        @Nullable
        OwnLog log;

        @Override
        public void durable(long entries) {
            world.mailbox().execute(() -> Objects.requireNonNull(log).durable(entries));
        }

        @Override
        public void fenced() {
            owner.fenced();
        }
    }
}
