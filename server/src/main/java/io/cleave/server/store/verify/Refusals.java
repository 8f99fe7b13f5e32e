package io.cleave.server.store.verify;

import io.cleave.server.store.StoreLocation;
import io.cleave.server.store.StoreRecord;
import java.nio.file.Path;

/** What an operator is told about a store that isn't used: what is wrong, and what to do. */
final class Refusals {
    private static final String NEWER_THAN_DISK = "the store's snapshot is newer than that of node ";

    private Refusals() {}

    static String foreign(StoreLocation configured, String clusterId) {
        return ("the store with %s is empty or another cluster's: it doesn't hold cluster %s. Correct those settings,"
                        + " or put the store's data back")
                .formatted(configured, clusterId);
    }

    static String otherKeys(StoreLocation configured) {
        return ("the store with %s was written with other keys than security.dir has. Start with those keys, also in a fork,"
                        + " and then change them by moving the table, as docs/operating/security.md says")
                .formatted(configured);
    }

    static String retired(StoreLocation configured, StoreRecord record) {
        return "the store with %s is retired, because the table was moved. Set %s, and restart this process"
                .formatted(configured, record.movedTo());
    }

    static String copy(StoreLocation configured, StoreRecord record, Path consentFile) {
        return ("the store with %s may be a copy of another store: the cluster has only used it with %s. If these are"
                        + " snapshots of a cluster, run 'cleave fork' on every machine to make them a cluster of their own. If"
                        + " the store itself has moved, write the new store.members into %s on any node")
                .formatted(configured, record.location(), consentFile);
    }

    static String originalAnswers(StoreLocation configured, StoreRecord record) {
        return ("the store with %s is a copy of another store, whatever store-moved-to says: the original, with %s, still"
                        + " answers. Stop that for good if it has moved, and otherwise run 'cleave fork' on every machine of the copy")
                .formatted(configured, record.location());
    }

    /** An objection for the store's record. */
    static String newerThanDisk(int node, String lacking) {
        return NEWER_THAN_DISK + node + ", which lacks " + lacking;
    }

    static String barred(StoreRecord record) {
        if (record.objection().startsWith(NEWER_THAN_DISK)) {
            return ("this fork isn't used, because %s. Topics could lack their older records. Take the snapshots again,"
                            + " the store's first. To go on from these at that risk, run 'cleave table accept-loss'")
                    .formatted(record.objection());
        }
        return ("the store went back to an older copy, and nothing will change until that is settled: %s. Stop the"
                        + " store's members and put their newest data back. If it is gone, run 'cleave table accept-loss'")
                .formatted(record.objection());
    }

    static String tooFewWitnesses(String shortfall) {
        return ("the store has restarted or elected a leader, and nothing will change until %s have checked that it"
                        + " isn't out of date. Start them, or connect them to the store. If they are gone for good,"
                        + " run 'cleave table accept-loss'")
                .formatted(shortfall);
    }
}
