package io.cleave.server.log.sim;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.Logs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.sim.Host;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Shows the {@link LogAudit} everything that a host gives the logs, and everything that they tell it. */
record AuditedLogs(Logs real, LogAudit audit, Runnable onAppend, Host host) implements Logs {
    @Override
    public Writer open(long logId, Listener listener) {
        Writer writer = real.open(logId, new Listener() {
            @Override
            public void durable(long entries) {
                audit.acknowledged(logId, entries);
                listener.durable(entries);
            }

            @Override
            public void fenced() {
                audit.fenced(logId);
                listener.fenced();
            }

            @Override
            public void full(boolean full) {
                if (full) {
                    audit.toldFull(host);
                }
                listener.full(full);
            }

            @Override
            public void checked(long checks) {
                audit.toldOpen(logId, checks);
                listener.checked(checks);
            }

            @Override
            public void checkpointWanted(long maxBytes) {
                listener.checkpointWanted(maxBytes);
            }
        });
        return new Writer() {
            @Override
            public void append(ByteBuffer entry) {
                audit.appended(logId, entry.duplicate());
                writer.append(entry);
                onAppend.run();
            }

            @Override
            public void checkpointed(long replayFrom) {
                audit.checkpointed(logId, replayFrom);
                writer.checkpointed(replayFrom);
            }

            @Override
            public boolean canCheckOpen() {
                return true;
            }

            @Override
            public void checkOpen() {
                audit.askedIfOpen(logId);
                writer.checkOpen();
            }

            @Override
            public void abandon() {
                writer.abandon();
            }
        };
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return real.close(logId).whenComplete((end, failure) -> {
            if (failure == null) {
                audit.toldEnd(logId, end);
            } else {
                audit.closeFailed(host, logId, failure);
            }
        });
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return audited(logId, real.knownDurable(logId));
    }

    @Override
    public CompletableFuture<Long> knownDurableBeyond(long logId, long entries) {
        return audited(logId, real.knownDurableBeyond(logId, entries));
    }

    private CompletableFuture<Long> audited(long logId, CompletableFuture<Long> durable) {
        return durable.thenApply(entries -> {
            audit.toldDurable(logId, entries);
            return entries;
        });
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        return real.readEntry(logId, entry)
                .whenComplete((bytes, failure) -> audit.wasRead(logId, entry, bytes, failure));
    }

    @Override
    public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        return real.readRecord(logId, entry, position);
    }

    @Override
    public CompletableFuture<byte[]> readArchived(RecordPosition position, int expectedBytes) {
        return real.readArchived(position, expectedBytes);
    }

    @Override
    public CompletableFuture<Map<Integer, String>> objectionsToDisks(
            Table table, List<NodeInfo> applicants, Set<Integer> awaited) {
        return real.objectionsToDisks(table, applicants, awaited);
    }

    @Override
    public DiskUsage diskUsage() {
        return real.diskUsage();
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return real.firstKept(logId);
    }

    @Override
    public CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
        return real.agedEntries(logId);
    }

    @Override
    public CompletableFuture<Long> firstKeptAfresh(long logId) {
        long atLeast = audit.chainOf(logId).firstKept();
        return real.firstKeptAfresh(logId).thenApply(first -> {
            audit.toldFreshStart(logId, first, atLeast);
            return first;
        });
    }

    @Override
    public ExpiryWish expiryWish() {
        return real.expiryWish();
    }

    @Override
    public boolean shed(int taker, long lackingBytes, long roomBytes) {
        return real.shed(taker, lackingBytes, roomBytes);
    }

    @Override
    public CompletableFuture<Map<Long, Long>> durableEnds() {
        return real.durableEnds();
    }
}
