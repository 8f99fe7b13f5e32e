package io.cleave.server.log;

import io.cleave.server.config.ObjectStore;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.S3Bucket;
import io.cleave.server.log.builtin.upload.LostObjects;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.ConfigException;
import java.util.List;
import java.util.Set;

/** What an operator's commands do with the object store. */
public final class UploadedRecords {
    /** @param keys of the objects that are missing or damaged */
    public record Losses(int uploadedLedgers, int affectedLedgers, List<String> keys) {}

    private UploadedRecords() {}

    /** Throws a {@link ConfigException} unless its keys can be read. It opens no connection. */
    public static void checkKeys(ObjectStore address) {
        S3Bucket.checkKeysIn(address.credentials());
    }

    /** Blocks and throws as {@link LostObjects} does. */
    public static Losses findLosses(
            ObjectStore address, StoreSession store, Set<String> suspects, boolean givesThemUp) {
        Bucket bucket = new S3Bucket(address.bucket(), address.region(), address.credentials());
        try {
            LostObjects objects = new LostObjects(bucket, new ChainStore(store));
            LostObjects.Findings found = objects.find(suspects);
            if (givesThemUp) {
                found.losses().forEach(objects::giveUp);
            }
            return new Losses(
                    found.uploadedLedgers(),
                    found.losses().size(),
                    found.losses().stream()
                            .flatMap(loss -> loss.keys().stream())
                            .toList());
        } finally {
            bucket.close();
        }
    }
}
