package io.cleave.server.store;

import io.cleave.core.format.Formats;
import io.cleave.core.table.Snapshot;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where the table lies in the store. The fence and the table's version are the data versions of two nodes, because a
 * data version is the one thing that the store can compare inside a transaction.
 */
public record Layout(String root) {
    /** The store refuses a request or an answer of a mebibyte. */
    static final int MAX_NODE_BYTES = 900_000;

    public static final String MARKER = "cluster-";

    /** Small, because the lease holder's commits queue behind these writes. */
    private static final int CHUNK_BYTES = 128 << 10;

    /** The newest complete snapshot, or version 0 if there is none, and the oldest commit that is still kept. */
    record Archive(long snapshot, int chunks, long oldestCommit) {
        static final Archive EMPTY = new Archive(0, 0, 1);
    }

    /** Its data version is the highest fence. */
    String fence() {
        return root + "/fence";
    }

    /** Ephemeral, and holds the holder's name. */
    String lease() {
        return root + "/lease";
    }

    /** Made by seeding. Its data version is the table's version, and everything about the table lies under it. */
    public String table() {
        return root + "/table";
    }

    /** Made by seeding, and holds a {@link StoreRecord}. Its name says whose store this is, which a transaction can check. */
    public String marker(String clusterId) {
        return root + "/" + MARKER + clusterId;
    }

    /** Exists from the beginning of a restore until its end. */
    String restoring() {
        return root + "/restoring";
    }

    /** See {@link CarriedSettings}. */
    String carriedSettings() {
        return root + "/carried-settings";
    }

    /** See {@link Claim}. */
    String claim(String run) {
        return root + "/claim-" + run;
    }

    boolean isClaim(String path) {
        return path.startsWith(claim(""));
    }

    /** See {@link RollCall}. No cluster's root has a dot in its name. */
    String rollCall() {
        return root + "/roll.call";
    }

    /** A node's id follows. */
    String answersTo(long call) {
        return rollCall() + "." + call + ".";
    }

    /** Has a child for each node that has checked the store since it started. See {@link Witnesses}. */
    String witnesses() {
        return root + "/witnesses";
    }

    /** Has a child for each term of the lease but the first, for ever. It lies beside the table, so that backups hold it. */
    String terms() {
        return root + "/terms";
    }

    /** The term's first version, and {@link io.cleave.core.table.Commit#termOf} its commits. */
    String term(long version, int term) {
        return terms() + "/" + version + "_" + term;
    }

    /** Has a child for each log, with its chain. */
    public String logs() {
        return root + "/logs";
    }

    /** Is written to learn the store's time. */
    public String clock() {
        return root + "/clock";
    }

    /** Holds the instance id of the BookKeeper cluster that has the ledgers, on that engine. */
    public String bookKeeper() {
        return root + "/bookkeeper-instance";
    }

    /** Holds a {@link io.cleave.core.log.BackupMark}. Builds without rounds of expiry pass over it, so it needs no format level. */
    public String newestBackup() {
        return root + "/newest-backup";
    }

    /** Whether it is one of the cluster's nodes just below the root that have children. */
    boolean isFolder(String path) {
        return Set.of(table(), witnesses(), terms(), logs(), carriedSettings()).contains(path);
    }

    /** Whether it is named like one of those that have none. */
    boolean isLeaf(String path) {
        return Set.of(fence(), lease(), restoring(), clock(), bookKeeper(), newestBackup())
                        .contains(path)
                || isClaim(path)
                || path.startsWith(marker(""));
    }

    /** Earlier builds' backups also hold whatever else lay below the root. */
    boolean isCopiedByRestore(String path) {
        return Stream.of(terms(), logs(), carriedSettings(), clock(), bookKeeper())
                .anyMatch(top -> (path + "/").startsWith(top + "/"));
    }

    /** Says how far the chains had got. It lies under the table, so that no backup holds it and each restore removes it. */
    public String ledgerRegister() {
        return table() + "/ledger-register";
    }

    String commits() {
        return table() + "/commits";
    }

    public String commit(long version) {
        return commits() + "/" + version;
    }

    /** Holds an {@link Archive}, and has the snapshots' chunks as children. */
    String archive() {
        return table() + "/archive";
    }

    String chunk(long snapshot, int index) {
        return archive() + "/" + snapshot + "-" + index;
    }

    /** A snapshot cut up for the store, by path and in order. */
    Map<String, byte[]> chunksOf(Snapshot table) {
        byte[] bytes = Formats.SNAPSHOT.encode(table);
        Map<String, byte[]> chunks = new LinkedHashMap<>();
        for (int from = 0; from < bytes.length; from += CHUNK_BYTES) {
            chunks.put(
                    chunk(table.version(), chunks.size()),
                    Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + CHUNK_BYTES)));
        }
        return chunks;
    }
}
