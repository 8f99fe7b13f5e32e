package io.cleave.server.peer;

import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.Disk;
import io.cleave.server.util.FolderFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Which cluster a data folder belongs to. The id is stamped on the folder before the process acts on its first table,
 * so a folder without one holds nothing of any cluster's. It also keeps a second process out of the folder.
 */
public final class ClusterIdentity implements AutoCloseable {
    private static final String STAMP = "cluster-id";
    private static final String FORKING = "forking";

    private final Path folder;
    private final FolderFormat format;
    private final FileChannel lock;
    private final MarkFile marks;
    private final boolean wasNew;
    private volatile String clusterId;

    private ClusterIdentity(Path folder, FolderFormat format, FileChannel lock, String clusterId) {
        this.folder = folder;
        this.format = format;
        this.lock = lock;
        this.clusterId = clusterId;
        wasNew = clusterId.isEmpty();
        marks = new MarkFile(folder);
    }

    /** Creates the folder if need be, and holds it until closed. */
    public static ClusterIdentity open(Path folder) {
        try {
            Files.createDirectories(folder);
            FolderFormat format = FolderFormat.open(folder);
            String stamped = readStamp(folder.resolve(STAMP));
            FileChannel lock = Disk.tryLock(folder);
            if (lock == null) {
                throw ConfigException.orPassingFault(
                        "another process is using data.dir " + folder + ": stop it, or give this one its own folder");
            }
            format.takeOver();
            return new ClusterIdentity(folder, format, lock, stamped);
        } catch (IOException e) {
            throw ConfigException.orPassingFault("can't use data.dir " + folder + ": " + e);
        }
    }

    public FolderFormat format() {
        return format;
    }

    public MarkFile marks() {
        return marks;
    }

    /** Gives a copied folder to a new cluster. Its store remains the original's copy until a coordinator has seen to that. */
    public synchronized void fork(String newId) {
        stamp(FORKING, newId);
        stamp(STAMP, newId);
        clusterId = newId;
    }

    public boolean isForking() {
        return Files.exists(folder.resolve(FORKING));
    }

    /** Once its own cluster's store has been seen, this folder must never claim another. */
    public void endFork() {
        try {
            Files.deleteIfExists(folder.resolve(FORKING));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether this folder had been part of no cluster when it was opened. */
    public boolean wasNew() {
        return wasNew;
    }

    /** Empty until this folder has been part of a cluster. */
    public String clusterId() {
        return clusterId;
    }

    /**
     * Stamps the folder durably, unless it already has this id.
     *
     * @throws ConfigException if it has another
     */
    public synchronized void adopt(String id) {
        if (clusterId.isEmpty()) {
            stamp(STAMP, id);
            clusterId = id;
        } else if (!clusterId.equals(id)) {
            throw new ConfigException(("data.dir %s belongs to cluster %s, but the table is cluster %s's. Point"
                            + " store.members and store.root at this cluster's store. To give up this folder's data"
                            + " and join the other cluster, empty the folder.")
                    .formatted(folder, clusterId, id));
        }
    }

    @Override
    public void close() {
        marks.close();
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String readStamp(Path file) throws IOException {
        if (Files.notExists(file)) {
            return "";
        }
        String id = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).strip();
        if (!id.matches("\\p{Graph}+")) {
            throw new ConfigException(file + " is damaged: copy it from another of the cluster's data folders");
        }
        return id;
    }

    private void stamp(String name, String id) {
        Path draft = folder.resolve(name + ".new");
        try {
            Files.writeString(draft, id + "\n");
            Disk.replace(folder.resolve(name), draft);
            Disk.sync(folder.resolve(".."));
        } catch (IOException e) {
            throw new UncheckedIOException("can't stamp " + folder + " with its cluster's id", e);
        }
    }
}
