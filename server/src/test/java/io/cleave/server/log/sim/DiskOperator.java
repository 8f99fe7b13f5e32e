package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.Nemesis;
import io.cleave.core.sim.World;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Helps a node that waits because the disks of several machines were replaced at once, which the cluster can't heal by
 * itself. It puts the missing disk back, or accepts the loss if it can see that no entry was only there.
 */
final class DiskOperator {
    private static final long REACTION_TIME = 10 * SECOND;
    private static final Pattern AWAITED_DISK =
            Pattern.compile("waiting for the disks that nodes \\[(\\d+)[^;]*? of ledger (\\d+)");

    private final RealLogs logs;
    private final Cluster cluster;
    private final World world;
    private final BooleanSupplier mayHelp;
    private boolean stopped;

    /** @param mayHelp asked at each look, since a dead process's request to join may be granted after the faults end */
    DiskOperator(RealLogs logs, BooleanSupplier mayHelp) {
        this.mayHelp = mayHelp;
        this.logs = logs;
        cluster = logs.cluster;
        world = cluster.world;
    }

    /** Runs on a timer of the world's, because a poll doesn't come round while a background task is blocked. */
    void start() {
        world.after(REACTION_TIME, () -> {
            if (mayHelp.getAsBoolean()) {
                logs.machines().stream()
                        .filter(machine -> !stopped && waits(machine))
                        .findFirst()
                        .ifPresentOrElse(this::help, this::giveUpAwaitedDisk);
            }
            start();
        });
    }

    /** From now on it only finishes an acceptance that it has begun. */
    void stop() {
        stopped = true;
    }

    /** A node may have joined by itself before the others' loss was accepted. It is named only if the status asks for that, for a ledger which that loss wrote off. */
    private void giveUpAwaitedDisk() {
        Matcher awaited =
                AWAITED_DISK.matcher(String.join("; ", cluster.leader().waitingFor()));
        while (awaited.find()) {
            if (isWrittenOff(Long.parseLong(awaited.group(2))) && isEverythingOnAttachedDisks()) {
                acceptLoss(logs.machines().get(Integer.parseInt(awaited.group(1))));
                return;
            }
        }
        Table table = cluster.store.table();
        List<Ledger> openPacks = logs.audit.allLedgers().stream()
                .filter(ledger ->
                        ledger.isOpen() && Ledger.tier(ledger.id()) != PackTiers.NONE && ledger.isWrittenOff(table))
                .toList();
        CopyReport.of(openPacks, table).awaitedDisks().stream()
                .findFirst()
                .filter(node -> isEverythingOnAttachedDisks())
                .ifPresent(node -> acceptLoss(logs.machines().get(node)));
    }

    private boolean isWrittenOff(long ledgerId) {
        return logs.audit.allLedgers().stream()
                .anyMatch(ledger -> ledger.id() == ledgerId && ledger.isWrittenOff(cluster.store.table()));
    }

    private void acceptLoss(Machine machine) {
        logs.moments.announce(LogMoment.LOSS_ACCEPTED, List.of(machine.host));
        cluster.leader().request(new OperatorRequest.AcceptLoss(machine.host.id(), "operator"), answer -> {});
    }

    private boolean waits(Machine machine) {
        return listedDisk(machine) != machine.disk;
    }

    private void help(Machine machine) {
        if (world.chance(0.8) && isEverythingOnAttachedDisks()) {
            acceptLoss(machine);
        } else {
            logs.moments.announce(LogMoment.DISK_PUT_BACK, List.of(machine.host));
            FakeDisk listed = listedDisk(machine);
            machine.beforeNextStart(() -> machine.disk = listed);
            cluster.nemesis.strike(Nemesis.Fault.KILL, machine.host, MS);
        }
    }

    private FakeDisk listedDisk(Machine machine) {
        return logs.disk(Objects.requireNonNull(cluster.store.table().member(machine.host.id()))
                .info()
                .disk());
    }

    private boolean isEverythingOnAttachedDisks() {
        for (long logId : logs.audit.logIds()) {
            Chain chain = logs.audit.chainOf(logId);
            for (long each = chain.firstKept(); each < logs.audit.readableEnd(logId); each++) {
                long entry = each;
                if (chain.holding(entry).stream().noneMatch(ledger -> isAttached(ledger, entry))) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean isAttached(Ledger ledger, long entry) {
        for (Copy copy : ledger.copies()) {
            FakeDisk disk = logs.machines().get(copy.node()).disk;
            if ((!ledger.isOpen() || disk.number == copy.disk())
                    && disk.entriesOf(ledger.id()).containsKey(entry)) {
                return true;
            }
        }
        return ledger.isUploaded();
    }
}
