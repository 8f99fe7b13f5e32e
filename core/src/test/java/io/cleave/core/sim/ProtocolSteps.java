package io.cleave.core.sim;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Recognises each {@link ProtocolStep} from the outside, by what is committed, sent and logged. */
final class ProtocolSteps {
    private record Waiter(ProtocolStep moment, Consumer<List<Host>> action) {}

    private record Ask(Address destination, long id) {}

    private final Cluster cluster;
    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Ask> seals = new HashSet<>();
    private final Map<Incarnation, Incarnation> followed = new HashMap<>();
    private final Set<ProtocolStep> seen = EnumSet.noneOf(ProtocolStep.class);

    ProtocolSteps(Cluster cluster) {
        this.cluster = cluster;
        cluster.store.observe(
                (before, commit) -> before.changesOf(commit).forEach(change -> committed(before, change)));
        cluster.store.observe((before, commit) -> noticeEarlyEviction(commit));
        cluster.wire.tap(this::sent);
        cluster.logs.onAppend(writer -> announce(ProtocolStep.LOG_WRITTEN, List.of(writer)));
    }

    /** Runs the action once, straight after the step that next reaches the moment, with the hosts concerned. */
    void atNext(ProtocolStep moment, Consumer<List<Host>> action) {
        waiters.add(new Waiter(moment, action));
    }

    Set<ProtocolStep> seen() {
        return seen;
    }

    void announce(ProtocolStep moment, List<Host> concerned) {
        seen.add(moment);
        waiters.removeIf(waiter -> {
            if (waiter.moment() == moment) {
                cluster.world.after(0, () -> waiter.action().accept(concerned));
            }
            return waiter.moment() == moment;
        });
    }

    void logged(Host host, String line) {
        if (line.startsWith("serves partition")) {
            announce(ProtocolStep.SERVING, List.of(host));
        } else if (line.startsWith("continues partition")) {
            announce(ProtocolStep.CONTINUED_AGAIN, List.of(host));
        }
    }

    private void noticeEarlyEviction(Commit commit) {
        List<Host> evicted = commit.changes().stream()
                .flatMap(change -> change instanceof Change.PutMember put ? Stream.of(put.member()) : Stream.empty())
                .<Host>map(member -> cluster.hostOf(member.incarnation()))
                .toList();
        if (commit.why().contains("it is hot")) {
            announce(ProtocolStep.HOT_NODE_EVICTED, evicted);
        }
        if (commit.why().contains("it hasn't sealed")) {
            announce(ProtocolStep.SOURCE_FENCED, evicted);
        }
        if (commit.why().contains("its machine has been silent")) {
            announce(ProtocolStep.MACHINE_EVICTED, evicted);
        }
    }

    private void committed(Table before, Change change) {
        if (change instanceof Change.PutSplit put) {
            Split split = put.split();
            Phase was = before.split(split.id()).map(Split::phase).orElse(null);
            List<Host> parties = new ArrayList<>(List.of(cluster.hostOf(split.source())));
            split.moving().forEach(child -> parties.add(cluster.hostOf(child.destination())));
            announce(
                    was == split.phase()
                            ? ProtocolStep.PROGRESS_RECORDED
                            : ProtocolStep.valueOf(split.phase().name()),
                    parties);
        } else if (change instanceof Change.PutMember put) {
            Member member = put.member();
            if (member.live() != before.isLive(member.incarnation())) {
                announce(
                        member.live() ? ProtocolStep.JOINED : ProtocolStep.EVICTED,
                        List.of(cluster.hostOf(member.incarnation())));
            }
        } else if (change instanceof Change.PutPartition put) {
            Incarnation owner =
                    before.partitionOf(put.partition().range().first()).owner();
            if (!before.isLive(owner) && !owner.equals(put.partition().owner())) {
                List<Host> heir = List.of(cluster.hostOf(put.partition().owner()));
                announce(ProtocolStep.INHERITED, heir);
                if (!owner.equals(Incarnation.NONE)
                        && owner.equals(followed.get(put.partition().owner()))) {
                    announce(ProtocolStep.FOLLOWER_INHERITED, heir);
                }
            }
        }
    }

    private void sent(SimulatedNetwork.Packet packet) {
        Message message = packet.message();
        if (message instanceof Handover.Pull pull) {
            if (pull.seal()) {
                seals.add(new Ask(packet.from(), pull.id()));
            }
            announce(pull.seal() ? ProtocolStep.SEAL_ASKED : ProtocolStep.COPY_ASKED, ends(packet));
        } else if (message instanceof Handover.Chunk chunk) {
            boolean last = seals.contains(new Ask(packet.to(), chunk.id()));
            announce(last ? ProtocolStep.LAST_CHUNK_SENT : ProtocolStep.CHUNK_SENT, ends(packet));
        } else if (message instanceof Handover.Reached reached && seals.contains(new Ask(packet.to(), reached.id()))) {
            announce(ProtocolStep.SEALED, ends(packet));
        } else if (message instanceof Control.Suspected warning) {
            announce(
                    ProtocolStep.SUSPECTED,
                    Stream.concat(Stream.of(cluster.hostOf(warning.suspect())), ends(packet).stream())
                            .toList());
        } else if (message instanceof Control.Heartbeat beat) {
            followed.put(beat.from(), beat.following());
            if (!beat.following().equals(Incarnation.NONE)) {
                announce(
                        ProtocolStep.FOLLOWING, List.of(cluster.hostOf(beat.following()), cluster.hostOf(beat.from())));
            }
            if (beat.copies().stream().anyMatch(Control.CopyProgress::serving)) {
                announce(ProtocolStep.REWRITING, List.of(cluster.hostOf(beat.from())));
            }
            if (!beat.adoptions().isEmpty()) {
                announce(ProtocolStep.ADOPTED, List.of(cluster.hostOf(beat.from())));
            }
            if (beat.copies().stream().anyMatch(Control.CopyProgress::caughtUp)) {
                announce(ProtocolStep.CAUGHT_UP, List.of(cluster.hostOf(beat.from())));
            }
        }
    }

    private List<Host> ends(SimulatedNetwork.Packet packet) {
        return cluster.hosts().stream()
                .filter(host ->
                        host.address().equals(packet.from()) || host.address().equals(packet.to()))
                .toList();
    }
}
