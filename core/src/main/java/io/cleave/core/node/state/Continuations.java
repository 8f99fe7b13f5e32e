package io.cleave.core.node.state;

import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The ranges that an incarnation serves, although its log doesn't hold all their items yet. */
public final class Continuations {
    /** One of them. */
    public static final class Open {
        public final Continuation record;
        private final LocalPartition local;
        private final Runnable whenWhole;
        private HashRange unwritten;

        private Open(Continuation record, LocalPartition local, Runnable whenWhole) {
            this.record = record;
            this.local = local;
            this.whenWhole = whenWhole;
            unwritten = record.range();
        }

        public HashRange unwritten() {
            return unwritten;
        }
    }

    private final OwnerState state;

    /** Oldest first. */
    private final List<Open> open = new ArrayList<>();

    Continuations(OwnerState state) {
        this.state = state;
    }

    /** @param whenWhole runs once the log has the adoption, which may not be durable yet */
    public void begin(LocalPartition local, Continuation record, Runnable whenWhole) {
        record.writeTo(state.log);
        open.add(new Open(record, local, whenWhole));
    }

    public List<Open> all() {
        return List.copyOf(open);
    }

    public Optional<Open> oldest() {
        return open.isEmpty() ? Optional.empty() : Optional.of(open.get(0));
    }

    /** An heir needs every change that was made to an open range, so no replay may start after this entry. */
    public long firstEntryNeeded() {
        return open.isEmpty() ? Long.MAX_VALUE : open.get(0).record.entry();
    }

    /** The log has each of the range's items up to that hash, as it was at some moment since the range was first served. */
    public void wrote(Open one, long through) {
        if (through < one.record.range().last()) {
            one.unwritten = new HashRange(through + 1, one.record.range().last());
            one.record.writeTo(state.log);
        } else if (open.remove(one)) {
            state.transfers.adopted(one.local.partition(), one.record.adoption(), state.table());
            one.local.written();
            one.whenWhole.run();
        }
    }
}
