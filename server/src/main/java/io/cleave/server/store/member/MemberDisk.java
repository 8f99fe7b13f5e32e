package io.cleave.server.store.member;

import io.cleave.server.util.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.Util;

/** A store member's folder: ZooKeeper's files, copies that were found damaged, and the record of accepted losses. */
final class MemberDisk {
    private static final int SNAPSHOTS_KEPT = 3;
    private static final long NO_SNAPSHOT = -1;
    private static final String DATA = "data";
    private static final String ZOOKEEPER_FILES = FileTxnSnapLog.version + FileTxnSnapLog.VERSION;

    private final Path folder;
    private final Path data;
    private final AtomicBoolean snapshotWasSent = new AtomicBoolean();

    MemberDisk(Path dataDir) throws IOException {
        this.folder = folderIn(dataDir);
        this.data = folder.resolve(DATA);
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

    RecordFile recordFile() {
        return new RecordFile(data.resolve(ZOOKEEPER_FILES));
    }

    /** @param hasPeers whether there are other members, from which this one may have been sent a snapshot */
    FileTxnSnapLog open(boolean hasPeers) throws IOException {
        Files.createDirectories(data);
        return new MemberFiles(data.toFile()) {
            /**
             * ZooKeeper doesn't sync most snapshots, yet can't start without its first: a power loss could cost every
             * member that.
             */
            @Override
            public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
                    throws IOException {
                boolean afterGap = snapshotWasSent.getAndSet(false);
                File snapshot = super.save(tree, sessions, true);
                syncNames();
                if (afterGap) {
                    deleteSnapshotsBefore(snapshot);
                }
                return snapshot;
            }

            /**
             * If the newest snapshot is damaged, ZooKeeper goes back to an older one. The logs have a gap wherever a
             * snapshot was sent though, and one at the end of a leader's term can't be seen from the transactions' ids.
             */
            @Override
            public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
                    throws IOException {
                long newest =
                        snapshots().stream().mapToLong(MemberDisk::zxidOf).max().orElse(NO_SNAPSHOT);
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

    /** Says that a leader's tree has replaced this member's, so that the next snapshot doesn't follow from the logs. */
    void snapshotWasSent() {
        snapshotWasSent.set(true);
    }

    /** They would pass for the newest if that file were lost. */
    private void deleteSnapshotsBefore(File kept) throws IOException {
        for (Path each : snapshots()) {
            if (zxidOf(each) < zxidOf(kept.toPath())) {
                Files.deleteIfExists(each);
            }
        }
    }

    private List<Path> snapshots() throws IOException {
        try (Stream<Path> files = Files.list(data.resolve(ZOOKEEPER_FILES))) {
            return files.filter(file -> zxidOf(file) != NO_SNAPSHOT).toList();
        }
    }

    private static long zxidOf(Path file) {
        return Util.getZxidFromName(String.valueOf(file.getFileName()), FileSnap.SNAPSHOT_FILE_PREFIX);
    }

    /** Makes new and renamed files survive a power loss. */
    void syncNames() throws IOException {
        for (Path each : List.of(data.resolve(ZOOKEEPER_FILES), data, folder)) {
            Disk.sync(each);
        }
    }

    void purge() throws IOException {
        PurgeTxnLog.purge(data.toFile(), data.toFile(), SNAPSHOTS_KEPT);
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
