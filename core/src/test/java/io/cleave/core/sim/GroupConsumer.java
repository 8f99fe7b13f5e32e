package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.ring.GroupIds;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A member that joins, and then sends heartbeats, commits and fetches, one at a time, as a stock consumer would. */
final class GroupConsumer {
    static final int SESSION_TIMEOUT_MS = 10_000;

    static final OffsetKey KEY = new OffsetKey("orders", 0);
    private static final long REQUEST_TIMEOUT = SECOND;
    private static final int REBALANCE_TIMEOUT_MS = 1500;

    private final World world;
    private final Client client;
    private final String group;
    private final GroupHistory history;
    private final int sessionTimeoutMs;
    private Sender self = Sender.NO_MEMBER;
    private Sender formerSelf = Sender.NO_MEMBER;
    private boolean assigned;
    private boolean stopped;
    private double changeChance;
    private int subscription;
    private int requests;
    private int joins;
    private int fetches;
    private Consumer<GroupRequest<?>> tap = request -> {};

    GroupConsumer(Cluster cluster, String group, GroupHistory history, int sessionTimeoutMs) {
        world = cluster.world;
        client = new Client(cluster);
        this.group = group;
        this.history = history;
        this.sessionTimeoutMs = sessionTimeoutMs;
        later();
    }

    /** How often it changes its subscription or leaves, either of which causes a rebalance. */
    void setChangeChance(double chance) {
        changeChance = chance;
    }

    /** Shows it every request from now on, as it is sent. */
    void tap(Consumer<GroupRequest<?>> listener) {
        tap = listener;
    }

    void stop() {
        stopped = true;
    }

    boolean isAssignedIn(int generation) {
        return assigned && self.generation() == generation;
    }

    int joins() {
        return joins;
    }

    int fetches() {
        return fetches;
    }

    private void later() {
        world.after(world.between(MS, 200 * MS), this::act);
    }

    private void act() {
        if (stopped) {
            return;
        }
        if (!assigned) {
            join();
        } else if (world.chance(changeChance)) {
            subscription++;
            assigned = false;
            ask(
                    new GroupRequest.Leave(group, world.chance(0.5) ? List.of(self) : List.of()),
                    (left, known) -> {},
                    left -> later());
        } else {
            switch (world.random.nextInt(4)) {
                case 0 -> heartbeat();
                case 1 -> commit(self, this::carryOn);
                case 2 -> commit(formerSelf.equals(Sender.NO_MEMBER) ? self : formerSelf, error -> later());
                default -> fetch();
            }
        }
    }

    private void join() {
        joins++;
        var details = new GroupMember.Client("client", "host", sessionTimeoutMs, REBALANCE_TIMEOUT_MS);
        var offered = Subscriptions.of(Map.of("range", bytesOf("topics " + subscription)));
        ask(
                new GroupRequest.Join(group, self, details, "consumer", offered, true, true),
                (joined, known) -> {
                    if (joined.error() == GroupError.NONE) {
                        history.joined(joined, known);
                    }
                },
                joined -> {
                    formerSelf = self.generation() > 0 ? self : formerSelf;
                    self = new Sender(joined.memberId(), "", joined.generation());
                    if (joined.error() == GroupError.NONE) {
                        sync(joined);
                    } else {
                        carryOn(joined.error());
                    }
                });
    }

    /** No two assignments are alike, so a generation that was assigned twice shows. */
    private void sync(GroupResponse.Joined joined) {
        Map<String, Bytes> shares = new HashMap<>();
        for (GroupResponse.Subscriber each : joined.members()) {
            world.require(each.subscription().size() > 0, () -> "the leader lacks the subscription of " + each);
            shares.put(each.member().id(), bytesOf("share " + world.random.nextLong()));
        }
        Sender sender = self;
        ask(
                new GroupRequest.Sync(group, sender, "", "", shares),
                (synced, known) -> {
                    if (synced.error() == GroupError.NONE) {
                        history.assigned(sender, synced.assignment());
                    }
                },
                synced -> {
                    assigned = synced.error() == GroupError.NONE;
                    carryOn(synced.error());
                });
    }

    private void heartbeat() {
        Sender sender = self;
        ask(
                new GroupRequest.Heartbeat(group, sender),
                (error, known) -> checkFence(sender, error, known),
                this::carryOn);
    }

    private void commit(Sender sender, Consumer<GroupError> then) {
        long offset = history.newAttempt();
        ask(
                new GroupRequest.CommitOffsets(group, sender, Map.of(KEY, new CommittedOffset(offset, -1, ""))),
                (error, known) -> {
                    checkFence(sender, error, known);
                    history.committed(offset, error, known);
                },
                then);
    }

    private void checkFence(Sender sender, GroupError error, GroupHistory.Known known) {
        if (error == GroupError.NONE) {
            history.accepted(sender, known);
        }
    }

    private void fetch() {
        ask(
                new GroupRequest.FetchOffsets(group, List.of(KEY)),
                (fetched, known) -> {
                    if (fetched.error() == GroupError.NONE) {
                        history.fetched(fetched.offsets().get(KEY), known);
                        fetches++;
                    }
                },
                fetched -> carryOn(fetched.error()));
    }

    private void carryOn(GroupError error) {
        if (error == GroupError.NOT_COORDINATOR) {
            client.refreshRing();
        } else if (error != GroupError.NONE) {
            assigned = false;
            self = error == GroupError.UNKNOWN_MEMBER_ID ? Sender.NO_MEMBER : self;
        }
        later();
    }

    /** @param check sees every answer as the node gives it, even one that the client no longer waits for */
    private <R> void ask(GroupRequest<R> request, BiConsumer<R, GroupHistory.Known> check, Consumer<R> then) {
        tap.accept(request);
        int number = ++requests;
        Consumer<R> finish = answer -> {
            if (requests == number) {
                requests++;
                then.accept(answer);
            }
        };
        NodeHost node = client.route(GroupIds.hash(group));
        List<GroupHistory.Known> known = new ArrayList<>();
        node.coordinate(request, () -> known.add(history.known()), answer -> {
            world.trace(() -> node + " answers " + answer + " to " + request);
            check.accept(answer, known.get(0));
            finish.accept(answer);
        });
        long timeout = request instanceof GroupRequest.Join ? 4 * REQUEST_TIMEOUT : REQUEST_TIMEOUT;
        world.after(timeout, () -> finish.accept(request.failure(GroupError.NOT_COORDINATOR)));
    }

    private static Bytes bytesOf(String text) {
        return Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
    }
}
