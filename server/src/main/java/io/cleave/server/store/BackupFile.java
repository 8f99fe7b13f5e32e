package io.cleave.server.store;

import io.cleave.core.table.Snapshot;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Replaces a backup's file only by a whole backup of the same cluster that is no older. */
public final class BackupFile {
    /** Compares what lies beside the table, which only the log can read. */
    public interface Chains {
        OptionalLong forgottenLedger(Backup previous, Backup next);
    }

    private BackupFile() {}

    /**
     * Each run has a draft of its own, and deletes the others' before it reads the store. A run that was paused meanwhile
     * then has nothing to rename, and can't put its older backup in the place of this one.
     */
    public static Backup save(Path file, Chains chains, Supplier<Backup> taking) throws IOException {
        Path draft = file.toAbsolutePath().resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".new");
        Disk.createPrivateFile(draft);
        try {
            deleteOtherDrafts(file, draft);
            Backup backup = taking.get();
            checkMayReplace(file, backup, chains);
            Disk.fill(draft, Backup.FORMAT.encode(backup));
            Disk.replace(file, draft);
            return backup;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static void deleteOtherDrafts(Path file, Path own) throws IOException {
        Pattern drafts = Pattern.compile(Pattern.quote(String.valueOf(file.getFileName())) + "\\.[0-9a-f-]{36}\\.new");
        try (Stream<Path> siblings = Files.list(own.resolveSibling(""))) {
            for (Path each : siblings.toList()) {
                if (!each.equals(own)
                        && drafts.matcher(String.valueOf(each.getFileName())).matches()) {
                    Files.deleteIfExists(each);
                }
            }
        }
    }

    /** A store that has gone back isn't barred until a node has seen it, and one that was founded again never is. */
    private static void checkMayReplace(Path file, Backup backup, Chains chains) {
        Backup saved;
        try {
            saved = Disk.load(file, Backup.FORMAT);
        } catch (IOException noBackup) {
            return;
        }
        Snapshot previous = saved.table();
        Snapshot next = backup.table();
        String remedy = ". It is left as it is. If the store is the right one, move that file away or name another";
        if (!previous.clusterId().equals(next.clusterId())) {
            throw new StoreException("%s is a backup of cluster %s, but the store holds cluster %s%s"
                    .formatted(file, previous.clusterId(), next.clusterId(), remedy));
        }
        if (previous.tableEpoch() == next.tableEpoch()
                ? previous.version() > next.version()
                : previous.tableEpoch() > next.tableEpoch()) {
            throw new StoreException("%s has table version %d, but the store has the older version %d%s"
                    .formatted(file, previous.version(), next.version(), remedy));
        }
        if (previous.tableEpoch() == next.tableEpoch()) {
            chains.forgottenLedger(saved, backup).ifPresent(ledger -> {
                throw new StoreException("%s knows ledger %d, but the store doesn't%s".formatted(file, ledger, remedy));
            });
        }
    }
}
