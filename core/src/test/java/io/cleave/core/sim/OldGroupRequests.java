package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Delivers old copies of one group's changing requests, at any later time and to any node. It has the members' own requests,
 * and those of a tool that gave them up.
 *
 * <p>It shows only what a node stops without claims, which the simulator lacks: any client's copy from an earlier generation,
 * and a copy that names a ring from before the group's last move, as Cleave's client and gateways do. It delivers no other
 * commit, join or deletion, since the node would take it. Above all, a stock client names no ring, so after a move only its
 * claim stops it. {@code MovedGroupIT} and {@code LateChangeIT} test that, and claims don't stop every copy: see
 * journal/bugs/late-request-without-a-trace.md.
 */
final class OldGroupRequests {
    private record Copy(GroupRequest<?> request, long ring, Incarnation owner) {}

    private final Cluster cluster;
    private final World world;
    private final String group;
    private final GroupHistory history;

    /** By kind, or the rare ones would hardly ever be drawn. */
    private final List<List<Copy>> copies = new ArrayList<>();

    OldGroupRequests(Cluster cluster, String group, GroupHistory history) {
        this.cluster = cluster;
        this.group = group;
        this.history = history;
        world = cluster.world;
        keepToolsRequests();
        later();
    }

    void keep(GroupRequest<?> request) {
        if (request instanceof GroupRequest.FetchOffsets) {
            return;
        }
        Copy copy = new Copy(request, cluster.store.table().ringVersion(), home().owner());
        copies.stream()
                .filter(kind -> kind.get(0).request().getClass() == request.getClass())
                .findFirst()
                .ifPresentOrElse(kind -> kind.add(copy), () -> copies.add(new ArrayList<>(List.of(copy))));
    }

    private void keepToolsRequests() {
        keep(new GroupRequest.CommitOffsets(
                group, Sender.NO_MEMBER, Map.of(GroupConsumer.KEY, new CommittedOffset(0, -1, ""))));
        keep(new GroupRequest.DeleteOffsets(group, List.of(GroupConsumer.KEY)));
        keep(new GroupRequest.Delete(group));
    }

    private void later() {
        world.after(world.between(MS, 100 * MS), () -> {
            if (world.chance(0.05)) {
                keepToolsRequests();
            }
            Copy copy = world.any(world.any(copies));
            deliver(copy.request(), copy.ring(), copy.owner());
            later();
        });
    }

    private <R> void deliver(GroupRequest<R> request, long ring, Incarnation owner) {
        Partition home = home();
        NodeHost node = world.chance(0.7) ? cluster.hostOf(home.owner()) : world.any(cluster.nodes);
        // A merge gives a newer epoch also to the half that stays, whose owner may not have heard of it yet.
        boolean hasMoved = home.isSettled()
                && home.epoch() > ring
                && (!home.owner().equals(owner)
                        || node.table().ringVersion() == cluster.store.table().ringVersion());
        if (request instanceof GroupRequest.Sync sync) {
            // A sync names no ring, since its generation orders it.
            node.coordinate(0, sync, synced -> {
                if (synced.error() == GroupError.NONE) {
                    history.assigned(sync.sender(), synced.assignment());
                }
            });
        } else if (request instanceof GroupRequest.Heartbeat || request instanceof GroupRequest.Leave) {
            node.coordinate(0, request, answer -> {});
        } else if (request instanceof GroupRequest.CommitOffsets commit && isOfAnEarlierGeneration(commit.sender())) {
            node.coordinate(
                    0, commit, error -> world.require(error != GroupError.NONE, () -> "took the old " + commit));
        } else if (hasMoved) {
            node.coordinate(
                    ring,
                    request,
                    answer -> world.require(
                            answer.equals(request.failure(GroupError.NOT_COORDINATOR)),
                            () -> node + " answered " + answer + " to the old " + request));
        }
    }

    private Partition home() {
        return cluster.store.table().partitionOf(GroupIds.hash(group));
    }

    private boolean isOfAnEarlierGeneration(Sender sender) {
        return sender.generation() > 0 && sender.generation() < history.generation();
    }
}
