package io.cleave.cli.machine;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.Snapshot;
import io.cleave.server.config.Config;
import io.cleave.server.log.LogEngine;
import io.cleave.server.store.Backup;
import io.cleave.server.store.BackupFile;
import io.cleave.server.store.BookKeeperMetadata;
import io.cleave.server.store.FirstMark;
import io.cleave.server.store.NewEpoch;
import io.cleave.server.store.Restoration;
import io.cleave.server.store.Retirement;
import io.cleave.server.store.RollCall;
import io.cleave.server.store.StockCopies;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.member.OwnMembers;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "table",
        subcommands = AcceptLostObjectsCommand.class,
        description =
                "Backs up and restores what the cluster keeps in the store, or goes on from an older copy. See docs/operating/backup.md.")
public final class TableCommands {
    private static final String CONFIG = "A server's properties file, for the store's address and the keys.";
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The store can't tell whether the cluster ran after the backup, so the operator has to say. */
    static final class Since {
        @Option(names = "--stayed-stopped", description = "No node or coordinator has run since the backup was taken.")
        boolean stayedStopped;

        @Option(
                names = "--accept-loss",
                description = "Nodes or coordinators have run since, and what they acknowledged may be lost.")
        boolean acceptLoss;
    }

    static final class Stopped {
        @Option(
                names = "--stopped",
                paramLabel = "NODE",
                split = ",",
                description = "Declares that these nodes, which give no answer, aren't running. One that is would go on"
                        + " acknowledging appends that are then lost.")
        Set<Integer> nodes = new TreeSet<>();
    }

    @Spec
    private CommandSpec spec;

    @Command(
            name = "backup",
            description = "Writes the table and the logs' chains to a file. Records are not in it.",
            footer = "%nExample:%n  cleave table backup table.backup --config /etc/cleave/cleave.properties")
    int backup(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG) Path config,
            @Option(
                            names = "--even-if-barred",
                            description =
                                    "Also saves a store that is retired or went back, which the cluster doesn't use.")
                    boolean evenIfBarred,
            @Option(
                            names = "--store-stays",
                            description =
                                    "Declares that a store which also holds BookKeeper's metadata will keep its data and stay in use.")
                    boolean storeStays) {
        try (StoreSession store = connect(config)) {
            FirstMark mark = new FirstMark(store);
            Backup backup;
            try {
                backup = BackupFile.save(
                        file,
                        LogEngine.chainsInBackups(),
                        () -> take(store, Config.read(config), mark, evenIfBarred, storeStays));
            } catch (IOException | RuntimeException e) {
                mark.withdraw();
                throw e;
            }
            backup.markSaved(store, LogEngine.replaysOf(backup));
            return done("Saved table version %d of cluster %s. %s"
                    .formatted(
                            backup.table().version(),
                            backup.table().clusterId(),
                            backup.running()
                                    ? "The cluster is running, so a restore would lose what it does from now on."
                                    : "It is complete for as long as the cluster stays stopped."));
        } catch (IOException e) {
            return refused("can't write " + file + ": " + e);
        } catch (StoreException | MalformedException e) {
            return refused(e.getMessage());
        }
    }

    @Command(
            name = "forget-backup",
            description =
                    "Lets expiry go on without another backup. Restoring any earlier one may then lose records of any age.")
    int forgetBackup(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG) Path config) {
        try (StoreSession store = connect(config)) {
            return done(
                    Backup.forgetNewest(store)
                            ? "The cluster keeps nothing for its backups now, until you take another."
                            : "The cluster knows of no backup, so it keeps nothing for one.");
        } catch (StoreException e) {
            return refused(e.getMessage());
        }
    }

    private static Backup take(
            StoreSession store, Config config, FirstMark mark, boolean evenIfBarred, boolean storeStays) {
        if (!storeStays) {
            BookKeeperMetadata.of(config).ifPresent(metadata -> metadata.checkOutlives(store));
        }
        Backup backup = Backup.take(store, evenIfBarred, mark);
        if (!backup.running() && OwnMembers.storeIdOf(store).isEmpty()) {
            StockCopies.checkAgreeWith(backup, config);
        }
        return backup;
    }

    @Command(
            name = "restore",
            description =
                    "Puts a backup into a store that has no table, or only a retired one, while nodes and coordinators are stopped.")
    int restore(
            @Parameters(paramLabel = "FILE") Path file,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG) Path config,
            @ArgGroup(multiplicity = "1") Since since,
            @Option(
                            names = "--old-store-is-gone",
                            description =
                                    "Goes on although something that doesn't answer listens at the old store's addresses.")
                    boolean oldStoreIsGone,
            @Option(names = "--dry-run", description = "Only say what could be lost.") boolean dryRun,
            @Mixin Stopped stopped) {
        try {
            Backup backup = Disk.load(file, Backup.FORMAT);
            Instant taken = Instant.ofEpochMilli(backup.takenAtMs());
            if (since.stayedStopped && backup.running()) {
                return refused(
                        "the cluster was running when this backup was taken, at %s; only --accept-loss restores it"
                                .formatted(taken));
            }
            if (since.acceptLoss || dryRun) {
                done(
                        since.acceptLoss
                                ? RestoreForecast.of(taken, Instant.now())
                                : "Nothing is lost if the cluster has stayed stopped.");
            }
            if (dryRun) {
                return ExitCodes.OK;
            }
            try (StoreSession store = OwnMembers.require(connect(config))) {
                Restoration restoration =
                        new Restoration(store.repeatingLostCalls()).keeping(LogEngine.replaysOf(backup));
                BookKeeperMetadata.of(Config.read(config))
                        .ifPresent(metadata -> metadata.checkIsThereFor(backup, store));
                if (since.acceptLoss) {
                    restoration.refusingSilentNodesBut(stopped.nodes);
                }
                Retirement.Silence silence = oldStoreIsGone ? Retirement.Silence.IGNORE : Retirement.Silence.REFUSE;
                done(Retirement.retireSourceOf(backup, restoration, Config.read(config), since.stayedStopped, silence));
                Snapshot table = restoration.restore(backup, since.acceptLoss);
                return done(
                        "Restored cluster %s as it was at %s, as table version %d, with a retention of %s%s. Start its processes."
                                .formatted(
                                        table.clusterId(),
                                        taken,
                                        table.version(),
                                        backup.table().retention().describe(),
                                        since.acceptLoss
                                                ? " unless its nodes remember a longer one. If one of them is late, nothing expires until you set the retention again"
                                                : ""));
            }
        } catch (IOException e) {
            return refused(file + " is not a whole backup that this version can read: "
                    + (e.getCause() instanceof MalformedException ? e.getMessage() : e));
        } catch (StoreException e) {
            return refused(e.getMessage());
        }
    }

    @Command(
            name = "accept-loss",
            description =
                    "Goes on from the table that the store has, although nodes remember a newer one or too few can say."
                            + " What the store lacks is lost for good. Every node and coordinator exits, to be started again.",
            footer = "%nExample:%n  cleave table accept-loss --config /etc/cleave/cleave.properties --yes")
    int acceptLoss(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG) Path config,
            @Option(names = "--yes", description = "Confirms that acknowledged records may be lost.") boolean yes,
            @Mixin Stopped stopped) {
        if (!yes) {
            return refused(
                    "this loses the records that the store doesn't know of, can empty the topics that have moved since,"
                            + " can cost packed and compacted topics records of any age, and"
                            + " can't be undone. If the store's newest data can be"
                            + " put back, do that instead; otherwise repeat this with --yes");
        }
        long startedAtNanos = CommandStart.nanos();
        try (StoreSession store = connect(config)) {
            Snapshot table = new NewEpoch(store)
                    .acceptLoss(
                            startedAtNanos,
                            listed -> new RollCall(store).checkNoneIsSilent(listed, stopped.nodes, RollCall.PATIENCE),
                            listed -> new RollCall(store).dismissAll(listed, stopped.nodes, RollCall.PATIENCE));
            return done(
                    "Cluster %s goes on from table version %d. Start its nodes and coordinators if they have exited."
                            .formatted(table.clusterId(), table.version()));
        } catch (StoreException | MalformedException e) {
            return refused(e.getMessage());
        }
    }

    static StoreSession connect(Path config) {
        return new StoreSession(Config.read(config)).awaitConnection(TIMEOUT);
    }

    private int done(String text) {
        spec.commandLine().getOut().println(text);
        return ExitCodes.OK;
    }

    private int refused(@Nullable String why) {
        spec.commandLine().getErr().println("cleave: " + why);
        return ExitCodes.REFUSED;
    }
}
