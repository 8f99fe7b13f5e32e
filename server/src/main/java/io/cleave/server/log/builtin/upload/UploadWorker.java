package io.cleave.server.log.builtin.upload;

import com.google.common.base.Throwables;
import io.cleave.core.Futures;
import io.cleave.core.log.Expired;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.ObjectReader;
import io.cleave.server.log.builtin.pace.Pacer;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.builtin.repair.RepairPlan;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that works on the object store. While that is away it only waits, and packs stay on the disks. */
public final class UploadWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UploadWorker.class);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);
    private static final Duration LONGEST_PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** A pass stops uploading after this long, so that disks are freed while a backlog is worked off. */
    private static final long UPLOADING_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long REPORT_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

    /** Whether a log's packs stay for long enough to be worth uploading. */
    public interface Choice {
        /** Shorter stays only gather a topic's records, which would all be fetched again. */
        Choice LONG_STAYS = (logId, table) -> table.reclaimAgeMsOf(logId)
                >= Math.min(
                        Duration.ofDays(1).toMillis(), 24 * table.logRetention().ageMs());

        boolean uploads(long logId, Table table);
    }

    private interface Step {
        List<String> run() throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final Choice choice;
    private final Scheduler scheduler;
    private final Uploader uploader;
    private final UploadedCopies copies;
    private final BucketSweeper sweeper;
    private Scheduler.Task task = () -> {};
    private long passedAtNanos;
    private long workedAtNanos;
    private boolean hasBacklog = true;
    private @Nullable String failure;
    private volatile String trouble = "";
    private volatile long awaitsBackupAfter;

    public UploadWorker(
            int self,
            Supplier<Table> tables,
            ChainStore chains,
            Bucket bucket,
            Choice choice,
            EntryReader entries,
            DistrustingBookie bookie,
            Pacer pacer,
            Scheduler scheduler) {
        this.self = self;
        this.tables = tables;
        this.chains = chains;
        this.choice = choice;
        this.scheduler = scheduler;
        uploader = new Uploader(bucket, chains, entries, pacer, scheduler);
        copies = new UploadedCopies(bucket, chains, bookie, scheduler);
        sweeper = new BucketSweeper(bucket, chains, scheduler);
        passedAtNanos = scheduler.nanos();
        workedAtNanos = passedAtNanos;
    }

    public void start() {
        task = scheduler.repeat("log-upload", Duration.ZERO, this::round);
    }

    /** In words for an operator, or nothing. Any thread may ask. */
    public String trouble() {
        return trouble;
    }

    /** As in {@code ExpiryWish}. Any thread may ask. */
    public long awaitsBackupAfter() {
        return awaitsBackupAfter;
    }

    @Override
    public void close() {
        task.stop();
    }

    private Duration round() throws InterruptedException {
        Table table = tables.get();
        Duration pause = Collections.min(
                List.of(table.logRetention().grain(), failure == null ? LONGEST_PAUSE : LONGEST_PAUSE_AFTER_FAILURE));
        List<Integer> live =
                table.members().stream().filter(Member::live).map(Member::id).toList();
        if (table.formatLevel() >= FormatLevel.EIGHTH
                && live.contains(self)
                && (hasBacklog || scheduler.nanos() - passedAtNanos >= pause.toNanos())) {
            workedAtNanos = failure == null ? scheduler.nanos() : workedAtNanos;
            pass(table, logId -> PackTiers.isPack(logId) && RepairPlan.keeperOf(logId, live) == self);
            passedAtNanos = scheduler.nanos();
        }
        return CHECK_INTERVAL;
    }

    private void pass(Table table, LongPredicate isKept) throws InterruptedException {
        boolean wasFailing = failure != null;
        failure = null;
        hasBacklog = false;
        List<String> missing = attempt(() -> {
            List<Long> logIds = scheduler.await(chains.survey()).logIds();
            List<Long> kept = logIds.stream().filter(isKept::test).toList();
            ChainLookup lookup = new ChainLookup(logIds, chains, scheduler);
            // First, since it is the cheapest way to find out that the object store is away.
            List<String> keys = new ArrayList<>(sweeper.sweep(table.clusterId(), kept, isKept, lookup));
            uploadSome(kept, table, lookup);
            keys.addAll(copies.forgetSome(lookup));
            return keys;
        });
        awaitsBackupAfter = Math.max(sweeper.awaitsBackupAfter(), copies.awaitsBackupAfter());
        if (failure != null && !wasFailing) {
            LOG.warn("packs stay on the disks for now: {}", failure);
        }
        if (!missing.isEmpty()) {
            trouble = "%d uploaded ledgers are missing from the object store, such as %s. %s"
                    .formatted(Set.copyOf(missing).size(), missing.get(0), ObjectReader.ADVICE);
        } else if (failure == null) {
            trouble = "";
        } else if (scheduler.nanos() - workedAtNanos >= REPORT_AFTER_NANOS) {
            trouble = "packs stay on the disks, because " + failure;
        }
    }

    /** A ledger that can't be read holds up only its own log. */
    private void uploadSome(List<Long> kept, Table table, ChainLookup lookup) throws InterruptedException {
        long began = scheduler.nanos();
        for (long logId : kept) {
            attempt(() -> {
                for (Ledger ledger : lookup.chain(logId).ledgers()) {
                    if (Uploader.isDue(ledger, table.clusterId())
                            && (ledger.isUploaded() || choice.uploads(logId, table))) {
                        hasBacklog = scheduler.nanos() - began > UPLOADING_NANOS;
                        if (hasBacklog) {
                            break;
                        }
                        uploader.upload(logId, ledger, table.clusterId());
                    }
                }
                return List.of();
            });
        }
    }

    private List<String> attempt(Step step) throws InterruptedException {
        try {
            return step.run();
        } catch (IOException | ExecutionException | TimeoutException e) {
            failure = Expired.caused(e) ? failure : Futures.messageOf(Throwables.getRootCause(e));
            return List.of();
        }
    }
}
