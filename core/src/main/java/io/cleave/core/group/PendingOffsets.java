package io.cleave.core.group;

import io.cleave.core.group.GroupChange.Begin;
import io.cleave.core.group.GroupChange.PutPending;
import io.cleave.core.ring.TransactionRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The offsets that a group's open transactions will commit. */
final class PendingOffsets {
    private static final int BYTES_PER_TRANSACTION = 32;
    private static final int HEAP_BYTES_PER_TRANSACTION = 160;
    private static final int HEAP_BYTES_PER_OFFSET = 400;

    /** What a pending offset takes beyond a committed one. */
    static final int EXTRA_BYTES_PER_OFFSET = 1 + Long.BYTES;

    private final Map<Long, TransactionRef> byProducer = new LinkedHashMap<>(2);

    /** Each key's values, oldest first. */
    private final Map<OffsetKey, List<PutPending>> byKey = new LinkedHashMap<>(2);

    private int values;
    private int valueBytes;

    boolean isEmpty() {
        return byProducer.isEmpty();
    }

    List<TransactionRef> transactions() {
        return List.copyOf(byProducer.values());
    }

    @Nullable
    TransactionRef transactionOf(long producer) {
        return byProducer.get(producer);
    }

    Set<OffsetKey> keys() {
        return Collections.unmodifiableSet(byKey.keySet());
    }

    GroupChange.@Nullable PutOffset valueOf(long producer, OffsetKey key) {
        for (PutPending value : byKey.getOrDefault(key, List.of())) {
            if (value.producer() == producer) {
                return value.offset();
            }
        }
        return null;
    }

    /** It is more than committing them adds, so that always has room. */
    int storedBytes() {
        return valueBytes + byProducer.size() * BYTES_PER_TRANSACTION;
    }

    int heapBytes() {
        return storedBytes() + byProducer.size() * HEAP_BYTES_PER_TRANSACTION + values * HEAP_BYTES_PER_OFFSET;
    }

    /** The changes that would build it. */
    List<GroupChange> asChanges() {
        List<GroupChange> changes = new ArrayList<>();
        byProducer.values().forEach(transaction -> changes.add(new Begin(transaction)));
        byKey.values().forEach(changes::addAll);
        return changes;
    }

    void begin(TransactionRef transaction) {
        byProducer.put(transaction.producer(), transaction);
    }

    void put(PutPending value) {
        remove(value.offset().key(), earlier -> earlier.producer() == value.producer());
        byKey.computeIfAbsent(value.offset().key(), absent -> new ArrayList<>(1))
                .add(value);
        count(value, 1);
    }

    /** A later commit or deletion has taken their place. */
    void supersede(OffsetKey key) {
        remove(key, value -> true);
    }

    /** Returns the offsets that it commits. Each supersedes the values that were given before it. */
    List<GroupChange.PutOffset> end(long producer, boolean commits) {
        byProducer.remove(producer);
        List<PutPending> own = byKey.values().stream()
                .flatMap(List::stream)
                .filter(value -> value.producer() == producer)
                .toList();
        for (PutPending value : own) {
            List<PutPending> all =
                    Objects.requireNonNull(byKey.get(value.offset().key()));
            Set<PutPending> gone = commits ? Set.copyOf(all.subList(0, all.indexOf(value) + 1)) : Set.of(value);
            remove(value.offset().key(), gone::contains);
        }
        return commits ? own.stream().map(PutPending::offset).toList() : List.of();
    }

    private void remove(OffsetKey key, Predicate<PutPending> goes) {
        byKey.computeIfPresent(key, (same, all) -> {
            all.stream().filter(goes).forEach(value -> count(value, -1));
            all.removeIf(goes);
            return all.isEmpty() ? null : all;
        });
    }

    private void count(PutPending value, int sign) {
        values += sign;
        valueBytes += sign * (Group.bytesOf(value.offset()) + EXTRA_BYTES_PER_OFFSET);
    }
}
