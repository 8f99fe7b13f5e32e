package io.cleave.server.log;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.rollback.Acknowledged;
import io.cleave.core.rollback.NoteKeepers;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Passes a writer's notes on to its {@link NoteKeepers}. For one thread. */
public final class NoteSender {
    private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Nothing answers a note, so one that was lost is made up for in this time. */
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final int self;
    private final Network network;
    private final Clock clock;
    private List<Acknowledged> sent = List.of();
    private List<Member> sentTo = List.of();
    private long sentAtNanos;

    public NoteSender(int self, Network network, Clock clock) {
        this.self = self;
        this.network = network;
        this.clock = clock;
        sentAtNanos = clock.nanos() - LEAST_GAP_NANOS;
    }

    boolean isOwn(Acknowledged note) {
        return Incarnation.ofLog(note.logId()).node() == self;
    }

    void sendIfDue(Collection<Acknowledged> notes, Table table) {
        long waited = clock.nanos() - sentAtNanos;
        if (waited < LEAST_GAP_NANOS) {
            return;
        }
        List<Acknowledged> own = notes.stream().filter(this::isOwn).toList();
        List<Member> keepers = NoteKeepers.of(self, table);
        if (waited >= REPEAT_NANOS || !own.equals(sent) || !keepers.equals(sentTo)) {
            keepers.forEach(
                    keeper -> own.forEach(note -> network.send(keeper.info().peer(), new Directory.LogNote(note))));
            sent = own;
            sentTo = keepers;
            sentAtNanos += waited;
        }
    }
}
