package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.passing.ClientConnection;
import io.cleave.core.passing.Lane;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A stock producer that is connected to the nodes directly. It sends each batch once, to the leader that it last heard of, without
 * waiting for earlier answers. It asks any node for some or all of its leaders, at any moment.
 */
final class DirectProducer {
    /** Within the time that a former owner allows for a batch. */
    private static final long SLOWEST_LINK = 60 * MS;

    /** That time and the link's. */
    private static final long AMBIGUOUS = 75 * MS + SLOWEST_LINK;

    private final Cluster cluster;
    private final World world;
    private final long client;
    private final long producer;
    private final List<String> topics;
    private final Map<String, Integer> leaders = new HashMap<>();
    private final Map<String, Long> epochs = new HashMap<>();
    private final Map<String, Integer> sequences = new HashMap<>();
    private final Map<String, Integer> lastEnds = new HashMap<>();
    private final Map<Integer, Link> links = new HashMap<>();

    /** By topic, and then by the order of sending. */
    private final Map<String, TreeMap<Integer, Long>> offsets = new HashMap<>();

    private final Set<String> turnedInAReturn = new HashSet<>();
    private boolean isRunning = true;
    private boolean expectsCalm;
    private boolean hasOwnTimestamps;
    private int storedThroughOthers;

    /**
     * @param client which several producers may share
     * @param producer {@link Append#NO_PRODUCER} for one whose batches have no sequence numbers
     */
    DirectProducer(Cluster cluster, long client, long producer, List<String> topics) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.client = client;
        this.producer = producer;
        this.topics = topics;
        askForLeaders(cluster.store.table(), topics);
        cluster.nodes.forEach(this::linkTo);
    }

    /** From now on every batch must be stored. */
    DirectProducer expectingCalm() {
        expectsCalm = true;
        return this;
    }

    /** Its application gives the records timestamps that say nothing of their order. */
    void useOwnTimestamps() {
        hasOwnTimestamps = true;
    }

    /** Both gaps are means. */
    void start(long gap, long gapOfQuestions) {
        repeat(gap, this::send);
        repeat(
                gapOfQuestions,
                () -> askForLeaders(
                        world.any(cluster.nodes).table(), world.chance(0.5) ? topics : List.of(world.any(topics))));
    }

    void stop() {
        isRunning = false;
    }

    /** Those that went to a process which has since ended don't count. */
    boolean isAnswered() {
        return links.values().stream().allMatch(link -> link.open == 0 || !link.isOpen());
    }

    /** Returns how many topics it could check. */
    int requireOrder() {
        offsets.keySet().removeAll(turnedInAReturn);
        offsets.forEach((topic, stored) -> stored.forEach((id, offset) -> {
            var later = stored.higherEntry(id);
            world.require(
                    later == null || later.getValue() > offset,
                    () -> "reordered: in %s, batch %d is at %d, and %s".formatted(topic, id, offset, later));
        }));
        return offsets.size();
    }

    int storedThroughOthers() {
        return storedThroughOthers;
    }

    private void repeat(long gap, Runnable task) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (isRunning) {
                task.run();
                repeat(gap, task);
            }
        });
    }

    private void askForLeaders(Table table, List<String> asked) {
        for (String topic : asked) {
            Route route = table.routeOf(TopicNames.hash(topic));
            if (route.node() >= 0 && route.epoch() >= epochs.getOrDefault(topic, 0L)) {
                Integer earlier = leaders.put(topic, route.node());
                if (hasOwnTimestamps && earlier != null && earlier != route.node()) {
                    noteTurn(topic, earlier, route);
                }
                epochs.put(topic, route.epoch());
            }
        }
    }

    /** When a range comes back to a node, only timestamps may show whether the client has turned to it or away from it. */
    private void noteTurn(String topic, int from, Route to) {
        long hash = TopicNames.hash(topic);
        long heardAt = epochs.getOrDefault(topic, 0L);
        world.after(AMBIGUOUS, () -> {
            if (LongStream.rangeClosed(1, cluster.store.table().version())
                    .mapToObj(each -> cluster.store.tableAt(each).routeOf(hash))
                    .anyMatch(route -> (route.node() == from && route.epoch() > to.epoch())
                            || (route.node() == to.node() && route.epoch() < heardAt))) {
                turnedInAReturn.add(topic);
            }
        });
    }

    private void send() {
        Map<Integer, List<Batch>> byLeader = new TreeMap<>();
        world.random
                .ints(world.random.nextInt(1, 4), 0, topics.size())
                .distinct()
                .mapToObj(topics::get)
                .filter(leaders::containsKey)
                .forEach(topic -> byLeader.computeIfAbsent(leaders.get(topic), first -> new ArrayList<>())
                        .add(newBatch(topic)));
        byLeader.forEach((leader, batches) -> linkTo(cluster.nodes.get(leader)).send(batches));
    }

    private Batch newBatch(String topic) {
        return producer == Append.NO_PRODUCER
                ? cluster.history.newUnnumberedBatch(topic)
                : cluster.history.newBatch(topic, producer, 0, sequences.merge(topic, 1, Integer::sum) - 1, 1);
    }

    /** Batches' ids are its clock. Every other batch of a topic holds only records of the moment at which the one before it ended. */
    private long timestampOf(Batch batch) {
        if (hasOwnTimestamps) {
            return world.random.nextInt(batch.id() + 1);
        }
        Integer shared = lastEnds.remove(batch.topic());
        if (shared != null) {
            return shared;
        }
        lastEnds.put(batch.topic(), batch.id());
        return batch.id();
    }

    /** A batch that ends at its own id has lingered for a moment. */
    static long firstTimestamp(Append append) {
        return append.maxTimestamp() - (append.maxTimestamp() == append.batch().getInt(0) ? 1 : 0);
    }

    private Link linkTo(NodeHost node) {
        return links.compute(node.id(), (id, link) -> link != null && link.isOpen() ? link : new Link(node));
    }

    private void answered(NodeHost node, Batch batch, int attempt, Appended result) {
        world.trace(() -> node + " answers " + result + " to the direct " + batch);
        cluster.history.answered(batch, attempt, result);
        if (result.outcome() != Outcome.OK) {
            world.require(!expectsCalm, () -> "a planned move cost " + batch + " the answer " + result);
            askForLeaders(world.any(cluster.nodes).table(), topics);
            return;
        }
        storedThroughOthers +=
                cluster.store.table().routeOf(TopicNames.hash(batch.topic())).node() == node.id() ? 0 : 1;
        offsets.computeIfAbsent(batch.topic(), first -> new TreeMap<>()).put(batch.id(), result.offset());
    }

    /** One connection. What it carries arrives in order. */
    private final class Link implements ClientConnection {
        private final NodeHost node;
        private final int life;
        private final Lane lane;
        private final long slowest = world.between(MS / 10, SLOWEST_LINK);
        private long lastArrival;
        private int open;

        Link(NodeHost node) {
            this.node = node;
            life = node.isDown() ? -1 : node.life();
            lane = node.passing().connected(client, this);
        }

        void send(List<Batch> batches) {
            int[] attempts = batches.stream()
                    .mapToInt(batch -> cluster.history.newAttempt())
                    .toArray();
            List<Append> appends = IntStream.range(0, attempts.length)
                    .mapToObj(i -> batches.get(i).attempt(attempts[i], timestampOf(batches.get(i))))
                    .toList();
            open++;
            lastArrival = Math.max(lastArrival, world.now() + world.random.nextLong(slowest));
            schedule(Duration.ofNanos(lastArrival - world.now()), () -> {
                world.trace(() -> node + " is sent " + batches + " directly");
                lane.append(appends, Lane.Producer.WAITING, results -> {
                    open--;
                    for (int i = 0; i < attempts.length; i++) {
                        answered(node, batches.get(i), attempts[i], results.get(i));
                    }
                });
            });
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            if (isOpen()) {
                node.after(delay.toNanos(), task);
            }
        }

        @Override
        public boolean isOpen() {
            return node.life() == life;
        }

        @Override
        public boolean catchUp() {
            return true;
        }
    }
}
