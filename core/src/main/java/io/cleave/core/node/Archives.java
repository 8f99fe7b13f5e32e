package io.cleave.core.node;

import io.cleave.core.table.Incarnation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays other incarnations' logs, once for all the partitions that need one. The replay of a log whose writer is only
 * suspected runs ahead as far as the log is durable, and is of no use to anybody until it has reached the closed end.
 */
final class Archives {
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

    /** The coordinator repeats its warning several times a second, until the suspect is heard or has an heir. */
    private static final long KEEP_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MAX_LOGS_READ_AHEAD = 4;

    private static final class Archive {
        /** Belongs to the background while it is being read. */
        Replay replay;

        boolean reading;
        boolean whole;
        long wantedAtNanos;
        long retryAtNanos = Long.MIN_VALUE;

        Archive(Incarnation writer) {
            replay = new Replay(writer.logId());
        }
    }

    private final Surroundings world;
    private final Replayer replayer;
    private final Map<Incarnation, Archive> archives = new HashMap<>();
    private String lastFailure = "";

    Archives(Surroundings world) {
        this.world = world;
        replayer = new Replayer(world.logs(), world.background());
    }

    /** Null until the log has been read, which asking sets in motion. The table must have evicted its writer. */
    @Nullable
    Replay replayOf(Incarnation writer) {
        fetch(writer);
        Archive archive = wanted(writer);
        return archive.whole ? archive.replay : null;
    }

    /** Closes the log and reads it to the end, unless that is done or under way. */
    void fetch(Incarnation evicted) {
        Archive archive = wanted(evicted);
        if (!archive.whole && !archive.reading && world.clock().nanos() >= archive.retryAtNanos) {
            read(evicted, archive, true);
        }
    }

    /** Fences nothing, so the writer may be alive and well. */
    void readAhead(Incarnation writer) {
        if (archives.containsKey(writer) || archives.size() < MAX_LOGS_READ_AHEAD) {
            Archive archive = wanted(writer);
            if (!archive.whole && !archive.reading) {
                read(writer, archive, false);
            }
        }
    }

    /** A whole replay is kept while any partition is on its way in, since that may yet need it. */
    void release(boolean taking) {
        if (!archives.isEmpty()) {
            long now = world.clock().nanos();
            archives.values()
                    .removeIf(archive ->
                            archive.whole ? !taking : !archive.reading && now - archive.wantedAtNanos > KEEP_NANOS);
        }
    }

    private Archive wanted(Incarnation writer) {
        Archive archive = archives.computeIfAbsent(writer, Archive::new);
        archive.wantedAtNanos = world.clock().nanos();
        return archive;
    }

    private void read(Incarnation writer, Archive archive, boolean toTheEnd) {
        long startNanos = world.clock().nanos();
        Replay sofar = archive.replay;
        long bytesBefore = sofar.bytes();
        archive.reading = true;
        (toTheEnd ? world.logs().close(writer.logId()) : world.logs().knownDurable(writer.logId()))
                .thenCompose(end -> replayer.advance(sofar, end))
                .whenCompleteAsync(
                        (replay, failure) -> {
                            archive.reading = false;
                            archive.replay = replay != null ? replay : new Replay(writer.logId());
                            if (replay != null) {
                                archive.whole = toTheEnd;
                                report(
                                        writer,
                                        archive,
                                        replay.bytes() - (replay.equals(sofar) ? bytesBefore : 0),
                                        startNanos);
                            } else if (toTheEnd) {
                                failed(writer, archive, failure);
                            }
                        },
                        world.mailbox());
    }

    private void report(Incarnation writer, Archive archive, long bytes, long startNanos) {
        if (archive.whole || bytes > 0) {
            world.events()
                    .accept((archive.whole ? "replayed" : "read ahead in") + " the log of " + writer + ": " + bytes
                            + " bytes in " + (world.clock().nanos() - startNanos) / 1_000_000 + " ms");
        }
    }

    private void failed(Incarnation writer, Archive archive, @Nullable Throwable failure) {
        archive.retryAtNanos = world.clock().nanos() + RETRY_NANOS;
        String reason = "waiting to read the log of " + writer + ": " + failure;
        if (!reason.equals(lastFailure)) {
            lastFailure = reason;
            world.events().accept(reason);
        }
    }
}
