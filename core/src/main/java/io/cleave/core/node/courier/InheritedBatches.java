package io.cleave.core.node.courier;

import io.cleave.core.Bugs;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.OwedRecords;
import io.cleave.core.topic.Reading;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads back what a partition's earlier owners stored beyond its cursor, so that their errands can be repeated. */
public final class InheritedBatches<T> {
    public static final long HEAP_BYTES_PER_READ = 8 << 20;

    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
    private static final int BYTES_PER_READ = 1 << 20;

    /** What is to be done with the batches. The first two methods are called off the node's thread, and the others in order. */
    public interface Heir<T> {
        T parse(StoredBatch batch);

        long heapBytes(T parsed);

        void take(long offset, long end, T contents);

        /** @param fate says why nobody will ever read them, as in "have expired" */
        void doWithout(long offset, long end, String fate);
    }

    /** It has contents or a fate. */
    private record Parsed<T>(long offset, long end, Optional<T> contents, String fate) {}

    private final Topic topic;
    private final long end;
    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Heir<T> heir;
    private long readTo;
    private long readAtNanos = Long.MIN_VALUE;
    private long failingSinceNanos;
    private @Nullable Throwable failure;

    /** Nothing may be added to the topic until they {@link #areRead}. */
    public InheritedBatches(Topic topic, long cursor, OwnerState state, NodeEnvironment environment, Heir<T> heir) {
        this.topic = topic;
        end = topic.end();
        readTo = cursor;
        this.state = state;
        this.environment = environment;
        this.heir = heir;
    }

    public boolean areRead() {
        return readTo >= end;
    }

    public boolean isReading() {
        return readAtNanos == Long.MAX_VALUE;
    }

    public Optional<String> trouble(long nowNanos) {
        return Optional.ofNullable(failure)
                .filter(cause -> nowNanos - failingSinceNanos > Courier.WORRYING_WAIT_NANOS)
                .map(cause -> "%s takes no records until it has read back its offset %d, which fails: %s"
                        .formatted(topic.ref().label(), readTo, cause.getMessage()));
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        if (areRead() || !isServed()) {
            return Long.MAX_VALUE;
        }
        if (readAtNanos <= nowNanos) {
            readAtNanos = Long.MAX_VALUE;
            OwedRecords owed = new OwedRecords(topic, 0, state.firstSettingsVersion() > 0);
            state.log.afterDurable(() -> read(owed, readTo));
        }
        return readAtNanos;
    }

    private boolean isServed() {
        return state.served(topic.hash()) == topic;
    }

    private void read(OwedRecords owed, long from) {
        var unused = owed.read(environment.logs(), environment.batches(), from, BYTES_PER_READ)
                .thenAccept(found -> environment.background().execute(() -> {
                    List<Parsed<T>> parsed = parse(found, from);
                    environment.mailbox().execute(() -> judge(owed, parsed, found.failure()));
                }))
                .exceptionally(Bugs::report);
    }

    private List<Parsed<T>> parse(Reading found, long from) {
        return switch (found.kind()) {
            case RECORDS -> parse(found.batches());
            case COMPACTED -> List.of(gone(from, found.end(), "have been compacted"));
            case EXPIRED -> List.of(gone(from, found.end(), "have expired"));
            case LOST -> List.of(gone(from, found.end(), "are lost"));
            case TRY_AGAIN -> List.of();
        };
    }

    private List<Parsed<T>> parse(List<StoredBatch> batches) {
        List<Parsed<T>> parsed = new ArrayList<>();
        for (long bytes = 0; bytes < HEAP_BYTES_PER_READ && parsed.size() < batches.size(); ) {
            StoredBatch batch = batches.get(parsed.size());
            try {
                T contents = heir.parse(batch);
                parsed.add(new Parsed<>(batch.offset(), batch.end(), Optional.of(contents), ""));
                bytes += heir.heapBytes(contents);
            } catch (RuntimeException e) {
                // Every later attempt, and every later owner, would fail in the same way.
                parsed.add(gone(batch.offset(), batch.end(), "can't be parsed (" + e + ")"));
            }
        }
        return parsed;
    }

    private Parsed<T> gone(long from, long to, String fate) {
        return new Parsed<>(from, to, Optional.empty(), fate);
    }

    private void judge(OwedRecords owed, List<Parsed<T>> batches, @Nullable Throwable cause) {
        long now = environment.clock().nanos();
        failingSinceNanos = failure == null ? now : failingSinceNanos;
        failure = cause;
        if (batches.stream().allMatch(batch -> batch.contents.isPresent())) {
            take(batches);
        } else if (isServed() && owed.isCurrent()) {
            state.log.confirmAfter(now);
            state.log.afterDurable(() -> take(batches));
        } else {
            take(List.of());
        }
    }

    private void take(List<Parsed<T>> batches) {
        readAtNanos = environment.clock().nanos() + (batches.isEmpty() ? RETRY_NANOS : 0);
        for (Parsed<T> batch : batches) {
            readTo = batch.end;
            batch.contents.ifPresentOrElse(
                    contents -> heir.take(batch.offset, batch.end, contents),
                    () -> heir.doWithout(batch.offset, batch.end, batch.fate));
        }
    }
}
