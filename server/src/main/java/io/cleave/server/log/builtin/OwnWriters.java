package io.cleave.server.log.builtin;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.builtin.wire.AddSender;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.write.LogWriter;
import io.cleave.server.log.builtin.write.RollPolicy;
import io.cleave.server.log.builtin.write.WriteLatencies;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.time.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writers of this node's present incarnation: one for its own log, and one for each tier of packs. Safe for any thread. */
final class OwnWriters {
    /** Nobody reads a pack soon after it is written, so its tail serves only a bookie that lags. */
    private static final int PACK_TAIL_BYTES = 2 << 20;

    final WriteLatencies latencies = new WriteLatencies();

    private final Config config;
    private final Supplier<Table> tables;
    private final Supplier<DiskUsage> disk;
    private final ChainStore chains;
    private final AddSender bookies;
    private final Scheduler scheduler;
    private final List<LogWriter> packs = new CopyOnWriteArrayList<>();
    private volatile @Nullable LogWriter own;

    OwnWriters(
            Config config,
            Supplier<Table> tables,
            Supplier<DiskUsage> disk,
            ChainStore chains,
            AddSender bookies,
            Scheduler scheduler) {
        this.config = config;
        this.tables = tables;
        this.disk = disk;
        this.chains = chains;
        this.bookies = bookies;
        this.scheduler = scheduler;
    }

    LogWriter open(long logId, Logs.Listener listener) {
        if (PackTiers.isPack(logId)) {
            // Appends don't wait for these, so their times say nothing of what clients see.
            Logs.Listener announcer =
                    new PackAnnouncer(logId, listener, Objects.requireNonNull(own), chains, bookies.loop());
            LogWriter pack = start(logId, announcer, withSmallTail(LogResources.of(config)), new WriteLatencies());
            packs.add(pack);
            return pack;
        }
        LogWriter writer = start(logId, listener, LogResources.of(config), latencies);
        packs.clear();
        own = writer;
        return writer;
    }

    @Nullable
    LogWriter own() {
        return own;
    }

    long replayFrom(long logId) {
        LogWriter writer = own;
        return writer != null && writer.logId() == logId ? writer.replayFrom() : 0;
    }

    void forEach(Consumer<LogWriter> action) {
        Optional.ofNullable(own).ifPresent(action);
        packs.forEach(action);
    }

    private LogWriter start(long logId, Logs.Listener listener, LogResources budget, WriteLatencies times) {
        RollPolicy policy = new RollPolicy(
                Incarnation.ofLog(logId),
                PackTiers.of(logId),
                config.number(Setting.FOUNDING_NODES),
                scheduler.newRandom());
        LogWriter writer = new LogWriter(logId, listener, policy, tables, disk, chains, bookies, budget, times);
        writer.start();
        return writer;
    }

    private static LogResources withSmallTail(LogResources all) {
        return new LogResources(
                all.windowBytes(),
                PACK_TAIL_BYTES,
                all.readsInFlight(),
                all.unsyncedBytes(),
                all.checksumBytes(),
                all.cacheBytes(),
                all.threads(),
                all.chunkOrder());
    }
}
