package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.access.Identity;
import io.cleave.core.access.ProviderKeys;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Signs tokens with numbered keys, which it rotates and withdraws. Now and then no node can reach it. */
final class IdentityProvider {
    static final long LONGEST_FETCH = 3 * SECOND;
    private static final long WALL_ORIGIN_MS = 1_800_000_000_000L;

    private final World world;
    private final List<Integer> published = new ArrayList<>(List.of(0));
    private final Map<Integer, Long> withdrawnAt = new HashMap<>();
    private boolean isReachable = true;
    private boolean isRestless = true;

    IdentityProvider(World world) {
        this.world = world;
        changeSoon();
    }

    void settle() {
        isRestless = false;
        isReachable = true;
    }

    /** With its newest key, or now and then with one that it has never published. */
    ProviderKeys.Signed<Integer> issue(List<Identity> identities, long life, boolean forged) {
        return new ProviderKeys.Signed<>(
                identities,
                Instant.ofEpochMilli(WALL_ORIGIN_MS + (world.now() + life) / MS),
                forged ? -1 : published.get(published.size() - 1));
    }

    /** By the world's clock, from which every host's differs a little. */
    long nanosLeft(ProviderKeys.Signed<Integer> token) {
        return (token.expiry().toEpochMilli() - WALL_ORIGIN_MS) * MS - world.now();
    }

    boolean publishes(int key) {
        return published.contains(key);
    }

    /** Whether a fetch that began at that time can have had the key. */
    boolean mayHaveShown(int key, long beganAt) {
        return key >= 0 && withdrawnAt.getOrDefault(key, Long.MAX_VALUE) >= beganAt;
    }

    void fetch(Host host, Consumer<List<Integer>> answered, Consumer<Exception> failed) {
        List<Integer> keys = List.copyOf(published);
        if (isReachable) {
            host.after(world.between(MS, SECOND), () -> answered.accept(keys));
        } else {
            host.after(world.between(MS, LONGEST_FETCH), () -> failed.accept(new IOException("unreachable")));
        }
    }

    private void changeSoon() {
        world.after(world.between(300 * MS, 6 * SECOND), () -> {
            if (!isRestless) {
                return;
            }
            int kind = world.random.nextInt(3);
            if (kind == 0) {
                isReachable = !isReachable;
            } else if (kind == 1 || published.size() == 1) {
                published.add(published.get(published.size() - 1) + 1);
            } else {
                withdrawnAt.put(published.remove(0), world.now());
            }
            world.trace(() -> "the provider has the keys " + published + (isReachable ? "" : ", and is away"));
            changeSoon();
        });
    }
}
