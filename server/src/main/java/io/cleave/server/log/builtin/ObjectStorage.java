package io.cleave.server.log.builtin;

import io.cleave.core.Clock;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.ObjectStore;
import io.cleave.server.config.Role;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.ObjectReader;
import io.cleave.server.log.builtin.objects.S3Bucket;
import io.cleave.server.log.builtin.upload.UploadWorker;
import io.cleave.server.log.chain.ChainStore;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's use of the object store, if it has been given one. */
final class ObjectStorage implements AutoCloseable {
    final Bucket bucket;
    final ObjectReader reader;

    private volatile @Nullable UploadWorker worker;

    ObjectStorage(Bucket bucket, ChainStore chains, Supplier<Table> tables, Clock clock) {
        this.bucket = bucket;
        reader = new ObjectReader(bucket, chains, tables, clock);
    }

    static Bucket configuredBucket(Config config) {
        return ObjectStore.of(config)
                .filter(store -> config.roles().contains(Role.NODE))
                .<Bucket>map(store -> new S3Bucket(store.bucket(), store.region(), store.credentials()))
                .orElse(Bucket.NONE);
    }

    void startIfAny(Supplier<UploadWorker> workers) {
        if (!bucket.equals(Bucket.NONE)) {
            UploadWorker started = workers.get();
            started.start();
            worker = started;
        }
    }

    ExpiryWish.Uploads state() {
        UploadWorker running = worker;
        String trouble = running == null ? "" : running.trouble();
        return new ExpiryWish.Uploads(
                !bucket.equals(Bucket.NONE),
                trouble.isEmpty() ? reader.recentDamage() : trouble,
                running == null ? 0 : running.awaitsBackupAfter());
    }

    @Override
    public void close() {
        Optional.ofNullable(worker).ifPresent(UploadWorker::close);
        bucket.close();
    }
}
