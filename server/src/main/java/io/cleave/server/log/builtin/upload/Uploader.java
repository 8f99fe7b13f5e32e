package io.cleave.server.log.builtin.upload;

import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.builtin.pace.Pacer;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Upload;
import io.cleave.server.log.time.Scheduler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies an ended ledger to the object store, reads all of it back, and only then lets its chain name that place. It blocks. */
final class Uploader {
    private static final int ENTRIES_READ_AT_ONCE = 16;
    private static final int RECORDING_ATTEMPTS = 20;

    private final Bucket bucket;
    private final ChainStore chains;
    private final EntryReader entries;
    private final Pacer pacer;
    private final Scheduler scheduler;

    /** The ledger that it has begun, so that a failure needn't cost all that was sent of a large one. */
    private @Nullable Progress progress;

    private static final class Progress {
        final LedgerObjects objects;
        final ByteArrayOutputStream index = new ByteArrayOutputStream();
        long next;
        int parts;

        Progress(LedgerObjects objects) {
            this.objects = objects;
            next = objects.first();
        }
    }

    Uploader(Bucket bucket, ChainStore chains, EntryReader entries, Pacer pacer, Scheduler scheduler) {
        this.bucket = bucket;
        this.chains = chains;
        this.entries = entries;
        this.pacer = pacer;
        this.scheduler = scheduler;
    }

    /** A ledger with holes stays on the disks, where repair may yet find more of it. */
    static boolean isDue(Ledger ledger, String clusterId) {
        Upload upload = ledger.upload();
        return !ledger.isOpen()
                && ledger.holes().isEmpty()
                && (upload == null || !upload.clusterId().equals(clusterId));
    }

    void upload(long logId, Ledger ledger, String clusterId)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        LedgerObjects objects = new LedgerObjects(clusterId, logId, ledger.id(), ledger.first(), ledger.end());
        Progress done = progress != null && progress.objects.equals(objects) ? progress : new Progress(objects);
        progress = done;
        while (done.next < objects.end()) {
            sendPart(done);
        }
        putAndVerify(objects.indexKey(), done.index.toByteArray());
        record(objects);
        progress = null;
    }

    private void sendPart(Progress done)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        LedgerObjects objects = done.objects;
        ByteArrayOutputStream part = new ByteArrayOutputStream();
        ByteArrayOutputStream rows = new ByteArrayOutputStream();
        Queue<CompletableFuture<byte[]>> reading = new ArrayDeque<>();
        long next = done.next;
        for (; next < objects.end() && part.size() < LedgerObjects.PART_BYTES; next++) {
            while (reading.size() < Math.min(ENTRIES_READ_AT_ONCE, objects.end() - next)) {
                reading.add(entries.read(objects.logId(), next + reading.size()));
            }
            byte[] entry = scheduler.await(reading.remove());
            rows.writeBytes(objects.encode(next, LedgerObjects.Row.of(done.parts, part.size(), entry)));
            part.writeBytes(entry);
            scheduler.sleepNanos(pacer.charge(1, entry.length, scheduler.nanos()));
        }
        putAndVerify(objects.partKey(done.parts), part.toByteArray());
        rows.writeTo(done.index);
        done.next = next;
        done.parts++;
    }

    private void putAndVerify(String key, byte[] bytes)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        scheduler.await(bucket.put(key, bytes));
        if (!Arrays.equals(
                bytes, scheduler.await(bucket.get(key, 0, bytes.length)).orElse(null))) {
            throw new IOException("the object " + key + " doesn't read back as it was written");
        }
    }

    /** The write lands only at the version that it names, by which the disks know which backups can do without their copies. */
    private void record(LedgerObjects objects) throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < RECORDING_ATTEMPTS; attempt++) {
            Upload upload = new Upload(objects.clusterId(), objects.first(), scheduler.await(chains.tableVersion()));
            UnaryOperator<Chain> change = chain -> chain.repair(
                    objects.ledgerId(),
                    ledger -> isDue(ledger, objects.clusterId())
                                    && ledger.first() >= objects.first()
                                    && ledger.end() == objects.end()
                            ? ledger.movedTo(upload)
                            : ledger);
            if (upload.tableVersion() > 0
                    && scheduler
                            .await(chains.updateAtTableVersion(objects.logId(), upload.tableVersion(), change))
                            .isPresent()) {
                return;
            }
        }
        throw new TimeoutException("the table or the ledger's chain keeps changing");
    }
}
