package io.cleave.core.sim;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Recognises each {@link Moment} from the outside, by what is committed, sent and logged. */
final class Moments {
    private record Waiter(Moment moment, Consumer<List<Host>> action) {}

    private record Ask(Address taker, long id) {}

    private final Cluster cluster;
    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Ask> seals = new HashSet<>();
    private final Set<Moment> seen = EnumSet.noneOf(Moment.class);

    Moments(Cluster cluster) {
        this.cluster = cluster;
        cluster.store.observe((before, commit) -> commit.changes().forEach(change -> committed(before, change)));
        cluster.wire.tap(this::sent);
        cluster.logs.onAppend(writer -> announce(Moment.LOG_WRITTEN, List.of(writer)));
    }

    /** Runs the action once, straight after the step that next reaches the moment, with the hosts concerned. */
    void atNext(Moment moment, Consumer<List<Host>> action) {
        waiters.add(new Waiter(moment, action));
    }

    Set<Moment> seen() {
        return seen;
    }

    void announce(Moment moment, List<Host> concerned) {
        seen.add(moment);
        waiters.removeIf(waiter -> {
            if (waiter.moment() == moment) {
                cluster.world.after(0, () -> waiter.action().accept(concerned));
            }
            return waiter.moment() == moment;
        });
    }

    private void committed(Table before, Change change) {
        if (change instanceof Change.PutSplit put) {
            Split split = put.split();
            Phase was = before.split(split.id()).map(Split::phase).orElse(null);
            List<Host> parties = new ArrayList<>(List.of(cluster.hostOf(split.source())));
            split.moving().forEach(child -> parties.add(cluster.hostOf(child.destination())));
            announce(
                    was == split.phase()
                            ? Moment.PROGRESS_RECORDED
                            : Moment.valueOf(split.phase().name()),
                    parties);
        } else if (change instanceof Change.PutMember put) {
            Member member = put.member();
            if (member.live() != before.isLive(member.incarnation())) {
                announce(member.live() ? Moment.JOINED : Moment.EVICTED, List.of(cluster.hostOf(member.incarnation())));
            }
        } else if (change instanceof Change.PutPartition put) {
            Incarnation owner =
                    before.partitionOf(put.partition().range().first()).owner();
            if (!before.isLive(owner) && !owner.equals(put.partition().owner())) {
                announce(
                        Moment.INHERITED, List.of(cluster.hostOf(put.partition().owner())));
            }
        }
    }

    private void sent(Wire.Packet packet) {
        Message message = packet.message();
        if (message instanceof Handover.Pull pull) {
            if (pull.seal()) {
                seals.add(new Ask(packet.from(), pull.id()));
            }
            announce(pull.seal() ? Moment.SEAL_ASKED : Moment.COPY_ASKED, ends(packet));
        } else if (message instanceof Handover.Chunk chunk) {
            boolean last = seals.contains(new Ask(packet.to(), chunk.id()));
            announce(last ? Moment.LAST_CHUNK_SENT : Moment.CHUNK_SENT, ends(packet));
        } else if (message instanceof Control.Suspected warning) {
            announce(
                    Moment.SUSPECTED,
                    Stream.concat(Stream.of(cluster.hostOf(warning.suspect())), ends(packet).stream())
                            .toList());
        } else if (message instanceof Control.Heartbeat beat) {
            if (!beat.adoptions().isEmpty()) {
                announce(Moment.ADOPTED, List.of(cluster.hostOf(beat.from())));
            }
            if (beat.copies().stream().anyMatch(Control.CopyProgress::caughtUp)) {
                announce(Moment.CAUGHT_UP, List.of(cluster.hostOf(beat.from())));
            }
        }
    }

    private List<Host> ends(Wire.Packet packet) {
        return cluster.hosts().stream()
                .filter(host ->
                        host.address().equals(packet.from()) || host.address().equals(packet.to()))
                .toList();
    }
}
