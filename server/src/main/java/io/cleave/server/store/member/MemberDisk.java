package io.cleave.server.store.member;

import io.cleave.server.util.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;

/** A store member's folder: ZooKeeper's files, copies that were found damaged, and the record of accepted losses. */
final class MemberDisk {
    private static final int SNAPSHOTS_KEPT = 3;
    private static final long NO_SNAPSHOT = -1;
    private static final String DRAFT = ".tmp";
    private static final String DATA = "data";
    private static final String ZOOKEEPER_FILES = FileTxnSnapLog.version + FileTxnSnapLog.VERSION;

    private final Path folder;
    private final Path data;
    private final DiskProbe probe;
    private final FolderSync folderSync;

    /** Held while a snapshot is written, and while files are deleted. */
    private final Object snapshotting = new Object();

    private volatile boolean areFoldersSynced;

    /** Lets a test count the syncs of folders. */
    interface FolderSync {
        void of(Path folder) throws IOException;
    }

    MemberDisk(Path dataDir) throws IOException {
        this(dataDir, Disk::sync);
    }

    MemberDisk(Path dataDir, FolderSync folderSync) throws IOException {
        this.folderSync = folderSync;
        this.folder = folderIn(dataDir);
        this.data = folder.resolve(DATA);
        this.probe = new DiskProbe(folder.resolve("probe"));
        Disk.createPrivateFolder(folder);
        // Consent is given to one wait, so it must not outlive a restart or come back with an old disk.
        Files.deleteIfExists(consentFile());
    }

    static Path folderIn(Path dataDir) {
        return dataDir.resolve("store");
    }

    /** An operator writes the new {@code store.members} into this file when the whole store has moved. */
    static Path movedFileIn(Path dataDir) {
        return dataDir.resolve("store-moved-to");
    }

    static RecordFile recordFile(Path dataDir) {
        return new RecordFile(folderIn(dataDir).resolve(DATA).resolve(ZOOKEEPER_FILES));
    }

    DiskProbe probe() {
        return probe;
    }

    RecordFile recordFile() {
        return new RecordFile(data.resolve(ZOOKEEPER_FILES));
    }

    /** @param hasPeers whether there are other members, from which this one may have been sent a snapshot */
    MemberFiles open(boolean hasPeers) throws IOException {
        Files.createDirectories(data);
        areFoldersSynced = false;
        return new MemberFiles(data.toFile()) {
            @Override
            public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
                    throws IOException {
                CheckedTree checked = (CheckedTree) tree;
                synchronized (snapshotting) {
                    Path snapshot = zooKeeperFiles().resolve(Util.makeSnapshotName(tree.lastProcessedZxid));
                    if (checked.mayBeSavedByThisThread()) {
                        writeSnapshot(tree, sessions, snapshot);
                        if (checked.isBeingReceived()) {
                            deleteAllBut(snapshot, this);
                            checked.endReceiving();
                        }
                    }
                    return snapshot.toFile();
                }
            }

            /**
             * If the newest snapshot is damaged, ZooKeeper goes back to an older one. The logs have a gap wherever a
             * snapshot was sent though, and one at the end of a leader's term can't be seen from the transactions' ids.
             */
            @Override
            public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
                    throws IOException {
                long newest = newestSnapshot();
                if (newest == NO_SNAPSHOT && recordFile().hasData()) {
                    throw new IOException("it has no snapshot");
                }
                LongStream.Builder replayed = LongStream.builder();
                long zxid = super.restore(tree, sessions, (header, transaction, digest) -> {
                    replayed.add(header.getZxid());
                    listener.onTxnLoaded(header, transaction, digest);
                });
                SnapshotInfo loaded = getLastSnapshotInfo();
                if (newest != NO_SNAPSHOT && (loaded == null || (hasPeers && loaded.zxid != newest))) {
                    throw new IOException("its newest snapshot, of transaction 0x%x, can't be read".formatted(newest));
                }
                UnbrokenHistory.check(loaded == null ? 0 : loaded.zxid, replayed.build());
                return zxid;
            }
        };
    }

    /** ZooKeeper takes the draft that a kill has left for a snapshot, though it may be partial or was never synced. */
    void deleteDraftSnapshots() throws IOException {
        if (Files.isDirectory(zooKeeperFiles())) {
            for (Path each : snapshots()) {
                if (each.toString().endsWith(DRAFT)) {
                    Files.delete(each);
                }
            }
        }
    }

    /** A file that can't be opened, for want of rights or of file handles, says nothing about what it holds. */
    void checkThatFilesOpen() throws IOException {
        if (!Files.isDirectory(zooKeeperFiles())) {
            return;
        }
        try (Stream<Path> files = Files.list(zooKeeperFiles())) {
            for (Path each : files.filter(Files::isRegularFile).toList()) {
                Files.newInputStream(each).close();
            }
        }
    }

    /** Throws if the newest log is damaged, or can't be read. */
    Optional<LogTail> findLogTail() throws IOException {
        File[] logs = FileTxnLog.getLogFiles(zooKeeperFiles().toFile().listFiles(), 0);
        return logs.length == 0 ? Optional.empty() : Optional.of(LogTail.find(logs[logs.length - 1].toPath()));
    }

    /**
     * A follower saves what its leader sends before it records that leader's epoch, and ZooKeeper refuses the files that
     * a kill in between leaves. They hold the history of their last transaction's term up to that transaction, which is
     * all that its epoch says.
     */
    void finishInterruptedCatchUp() throws IOException {
        OptionalLong current = readEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME);
        OptionalLong promised = readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
        if (current.isEmpty() || promised.isEmpty() || current.getAsLong() >= promised.getAsLong()) {
            return;
        }
        long last = Math.max(newestSnapshot(), new FileTxnLog(zooKeeperFiles().toFile()).getLastLoggedZxid());
        long reached = ZxidUtils.getEpochFromZxid(last);
        if (reached > current.getAsLong() && reached <= promised.getAsLong()) {
            Path file = zooKeeperFiles().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
            Disk.replace(file, Files.writeString(draftOf(file), Long.toString(reached)));
        }
    }

    /** Empty if it is missing or damaged, which ZooKeeper deals with. */
    private OptionalLong readEpoch(String name) {
        try {
            return OptionalLong.of(
                    Long.parseLong(Files.readString(zooKeeperFiles().resolve(name), StandardCharsets.ISO_8859_1)
                            .strip()));
        } catch (IOException | NumberFormatException unreadable) {
            return OptionalLong.empty();
        }
    }

    void betweenSnapshots(Runnable change) {
        synchronized (snapshotting) {
            change.run();
        }
    }

    /**
     * ZooKeeper doesn't sync most snapshots, yet can't start without its first. And it gives one its final name even if
     * the disk had room for only a part.
     */
    private void writeSnapshot(DataTree tree, Map<Long, Integer> sessions, Path snapshot) throws IOException {
        Path draft = draftOf(snapshot);
        try {
            new FileSnap(zooKeeperFiles().toFile()).serialize(tree, sessions, draft.toFile(), false);
            Disk.replace(snapshot, draft);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static Path draftOf(Path file) {
        return file.resolveSibling(file.getFileName() + DRAFT);
    }

    /**
     * Whatever goes beyond a leader's snapshot was never committed, and an older snapshot would pass for the newest if
     * that file were lost. A kill at any point leaves the member's earlier history, or its start, or the leader's.
     */
    private void deleteAllBut(Path kept, MemberFiles files) throws IOException {
        for (Path each : snapshots()) {
            if (zxidOf(each) != zxidOf(kept)) {
                Files.delete(each);
            }
        }
        files.deleteLogs();
        folderSync.of(zooKeeperFiles());
    }

    private Path zooKeeperFiles() {
        return data.resolve(ZOOKEEPER_FILES);
    }

    private long newestSnapshot() throws IOException {
        return snapshots().stream().mapToLong(MemberDisk::zxidOf).max().orElse(NO_SNAPSHOT);
    }

    /** Newest first. */
    private List<Path> snapshots() throws IOException {
        try (Stream<Path> files = Files.list(data.resolve(ZOOKEEPER_FILES))) {
            return files.filter(file -> zxidOf(file) != NO_SNAPSHOT)
                    .sorted(Comparator.comparingLong(MemberDisk::zxidOf).reversed())
                    .toList();
        }
    }

    private static long zxidOf(Path file) {
        return Util.getZxidFromName(String.valueOf(file.getFileName()), FileSnap.SNAPSHOT_FILE_PREFIX);
    }

    /** Makes new and renamed files survive a power loss. An election has time for only a few syncs of a slow disk. */
    void syncNames() throws IOException {
        folderSync.of(zooKeeperFiles());
        if (!areFoldersSynced) {
            folderSync.of(data);
            folderSync.of(folder);
            areFoldersSynced = true;
        }
    }

    /** ZooKeeper also deletes the drafts of snapshots, so none may be under way. */
    void purge() throws IOException {
        synchronized (snapshotting) {
            PurgeTxnLog.purge(data.toFile(), data.toFile(), SNAPSHOTS_KEPT);
        }
    }

    /** Nothing is deleted, in case this turns out to be the best copy left. */
    Path setAside() throws IOException {
        return Files.move(data, folder.resolve("damaged-" + System.currentTimeMillis()));
    }

    /** An operator creates this file to let the member go on without proof that nothing is lost. */
    Path consentFile() {
        return folder.resolve("accept-loss");
    }

    /** Uses up the operator's consent, if it was given, and keeps a record of what was known. */
    boolean takeConsent(StartupPoll known) throws IOException {
        if (!Files.exists(consentFile())) {
            return false;
        }
        Files.writeString(
                folder.resolve("accepted-losses.txt"),
                "%s %s went on without members %s, knowing of %s%n"
                        .formatted(Instant.now(), Files.getOwner(consentFile()), known.absent(), known.answers()),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND,
                StandardOpenOption.SYNC);
        Files.delete(consentFile());
        return true;
    }
}
