package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.sim.World;
import io.cleave.server.log.builtin.objects.Bucket;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An object store that fails, hangs, acts long after it has failed, and damages what it is sent or gives back. */
final class FakeBucket {
    private static final long TIMEOUT = 10 * SECOND;

    private final World world;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, byte[]> everPut = new HashMap<>();
    private Consumer<String> onDelete = key -> {};
    private double trouble;
    private long awayUntil;
    private long troubledUntil;
    private int recordsServed;

    FakeBucket(World world) {
        this.world = world;
    }

    /** @param chance of each kind of fault, for each call */
    void setTrouble(double chance) {
        trouble = chance;
        awayUntil = 0;
    }

    /** Whether every call that may have met a fault has been answered. Later readers can share such a call. */
    boolean isCalm() {
        return world.now() >= troubledUntil;
    }

    void goAway(long duration) {
        awayUntil = world.now() + duration;
    }

    void onDelete(Consumer<String> observer) {
        onDelete = observer;
    }

    Set<String> keys() {
        return objects.keySet();
    }

    /** Empty if there is no such object. */
    byte[] peek(String key) {
        return objects.getOrDefault(key, new byte[0]);
    }

    boolean hasServedRecords() {
        return recordsServed > 0;
    }

    Bucket seenBy(SimulatedProcess process) {
        return new Bucket() {
            @Override
            public CompletableFuture<Void> put(String key, byte[] bytes) {
                byte[] before = everPut.putIfAbsent(key, bytes);
                world.require(before == null || Arrays.equals(before, bytes), () -> key + " was given other bytes");
                // A real store checks what it is sent against the request's signature, so damage never replaces an
                // object.
                byte[] stored = before == null ? perhapsDamaged(bytes) : bytes;
                return call(
                                process,
                                () -> Optional.ofNullable(
                                        stored == bytes ? objects.put(key, bytes) : objects.putIfAbsent(key, stored)))
                        .thenRun(() -> {});
            }

            @Override
            public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
                recordsServed += offset > 0 && !key.endsWith(".index") ? 1 : 0;
                return call(
                        process,
                        () -> Optional.ofNullable(objects.get(key))
                                .map(bytes -> perhapsDamaged(
                                        Arrays.copyOfRange(bytes, (int) Math.min(offset, bytes.length), (int)
                                                Math.min(offset + length, bytes.length)))));
            }

            @Override
            public CompletableFuture<List<String>> list(String folder) {
                return call(
                        process,
                        () -> objects.subMap(folder, folder + Character.MAX_VALUE).keySet().stream()
                                .map(key -> key.substring(folder.length()))
                                .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/') + 1) : name)
                                .distinct()
                                .toList());
            }

            @Override
            public CompletableFuture<Void> delete(String key) {
                return call(process, () -> {
                            onDelete.accept(key);
                            return Optional.ofNullable(objects.remove(key));
                        })
                        .thenRun(() -> {});
            }
        };
    }

    private byte[] perhapsDamaged(byte[] bytes) {
        if (bytes.length == 0 || !world.chance(trouble)) {
            return bytes;
        }
        byte[] damaged = bytes.clone();
        damaged[world.random.nextInt(bytes.length)] ^= 1;
        return damaged;
    }

    private <T> CompletableFuture<T> call(SimulatedProcess process, Supplier<T> effect) {
        CompletableFuture<T> result = new CompletableFuture<>();
        boolean hangs = world.now() < awayUntil || world.chance(trouble);
        troubledUntil = trouble > 0 || hangs ? world.now() + TIMEOUT + SECOND : troubledUntil;
        if (hangs || world.chance(trouble)) {
            process.after(
                    hangs ? TIMEOUT : 20 * MS,
                    () -> result.completeExceptionally(new IOException("the object store fails")));
            if (world.chance(0.5)) {
                world.after(world.between(MS, 3 * TIMEOUT), () -> {
                    var unused = effect.get();
                });
            }
        } else {
            world.after(latency(), () -> {
                T answer = effect.get();
                process.after(latency(), () -> result.complete(answer));
            });
        }
        return result;
    }

    private long latency() {
        return world.chance(trouble) ? world.between(100 * MS, TIMEOUT / 3) : world.between(MS, 20 * MS);
    }
}
