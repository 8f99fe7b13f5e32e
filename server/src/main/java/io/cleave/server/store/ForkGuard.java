package io.cleave.server.store;

import java.util.function.BooleanSupplier;

/** Keeps a forked process from taking the original's store, under another name, for a copy. */
public final class ForkGuard {
    private ForkGuard() {}

    /**
     * Blocks. No node vouches for a store that is barred, so such a store is always taken for the original's.
     *
     * @param isForked whether the store's members say that {@code cleave fork} has made them the new cluster's
     */
    public static boolean isOriginal(StoreSession session, StoreRecord.Stored record, BooleanSupplier isForked) {
        if (record.value().isKnownAt(session.location())
                || NewEpoch.isBarredByOriginal(record.value())
                || !isForked.getAsBoolean()) {
            return true;
        }
        // Another coordinator may finish the fork meanwhile, and the witnesses are then the new cluster's.
        return !Witnesses.open(session, record).list(event -> {}).isEmpty()
                && session.call(client -> client.exists(record.path(), false)) != null;
    }
}
