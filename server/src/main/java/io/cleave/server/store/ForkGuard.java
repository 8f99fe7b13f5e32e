package io.cleave.server.store;

import io.cleave.server.util.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps a forked process from taking the original's store, under another name, for a copy. An embedded store's
 * members say whether they were forked. Otherwise only the original's nodes can tell the two apart, and their word ends
 * with the store's run. So the addresses at which either was once heard are kept. No node vouches for a store that is
 * barred, so such a store is always taken for the original's.
 */
public final class ForkGuard {
    private final StoreSession session;
    private final Path file;
    private final BooleanSupplier hasUnforkedMember;

    /** In case the file can't be written at the first attempt. */
    private final List<String> heardAt = new ArrayList<>();

    public ForkGuard(StoreSession session, Path dataDir, BooleanSupplier hasUnforkedMember) {
        this.session = session;
        this.hasUnforkedMember = hasUnforkedMember;
        file = dataDir.resolve("fork-refused");
    }

    /** Blocks for as long as the original's nodes are given to answer. */
    public boolean isOriginal(StoreRecord.Stored record, Duration patience) throws InterruptedException {
        if (record.value().isKnownAt(session.location())) {
            return true;
        }
        try {
            List<String> saved = Files.notExists(file) ? List.of() : Files.readAllLines(file);
            List<String> members = session.location().members();
            if (!Collections.disjoint(saved, members)) {
                return true;
            }
            if (heardAt.isEmpty()) {
                // Another coordinator may finish the fork meanwhile, and the witnesses are then the new cluster's.
                if (!isInUse(record, patience) || session.call(client -> client.exists(record.path(), false)) == null) {
                    return false;
                }
                heardAt.addAll(members);
            }
            List<String> all = new ArrayList<>(saved);
            all.addAll(heardAt);
            Disk.replace(file, Files.write(file.resolveSibling(file.getFileName() + ".new"), all));
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException("can't use " + file, e);
        }
    }

    /** The members are asked again after the wait, since one that is catching up gives no answer. */
    private boolean isInUse(StoreRecord.Stored record, Duration patience) throws InterruptedException {
        return NewEpoch.isBarredByOriginal(record.value())
                || hasUnforkedMember.getAsBoolean()
                || Witnesses.open(session, record).hasAny(patience)
                || hasUnforkedMember.getAsBoolean();
    }
}
