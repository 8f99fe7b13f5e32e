package io.cleave.core.node;

import io.cleave.core.log.ExpiryWish;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the lease holder what an owner has swept, and what its node would like to drop. */
final class SweepReporter {
    /** A report can be lost, and a new lease holder has none. */
    private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Supplier<Sweep> sweeps;
    private Control.@Nullable Swept sent;
    private long sentAtNanos;

    SweepReporter(OwnerState state, NodeEnvironment environment, Supplier<Sweep> sweeps) {
        this.state = state;
        this.environment = environment;
        this.sweeps = sweeps;
    }

    /** Called with each heartbeat. It sends nothing in a cluster that has no use for rounds. */
    void report() {
        Table table = state.table();
        if (table.formatLevel() < FormatLevel.THIRD) {
            return;
        }
        Sweep sweep = sweeps.get();
        boolean mayPack = sweep.packs().areWritten() && table.retention().mayPackEveryTopic();
        if (!table.rounds().gated() && !sweep.wantsGate() && !mayPack) {
            return;
        }
        ExpiryWish wish = environment.logs().expiryWish();
        Control.Swept report = new Control.Swept(state.self, table.tableEpoch(), sweep, wish);
        long now = environment.clock().nanos();
        if (isNews(report) || now - sentAtNanos >= REPEAT_NANOS) {
            sent = report;
            sentAtNanos = now;
            environment.network().send(table.leader().peer(), report);
        }
    }

    private boolean isNews(Control.Swept report) {
        return sent == null
                || sent.sweep().round() != report.sweep().round()
                || sent.sweep().wantsGate() != report.sweep().wantsGate()
                || !sent.sweep().ranges().equals(report.sweep().ranges())
                || !sent.wish().equals(report.wish());
    }
}
