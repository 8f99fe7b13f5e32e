package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Writes to one topic, changes its settings and deletes its records, with many requests under way at once. It checks
 * that nothing confirmed is ever undone, and that no record goes unless it was deleted or is old enough.
 */
final class TopicAdministrator {
    private static final int BATCH_BYTES = 10;
    private static final int LIMIT_BYTES = 100;
    private static final int RETENTION_SPREAD_MS = 1000;

    private final World world;
    private final Client client;
    private final String topic;
    private final long minRetentionMs;
    private final boolean deletesRecords;

    private final Map<Long, TopicSettings> confirmedByVersion = new HashMap<>();

    /** When each acknowledged record was sent, by its offset. */
    private final TreeMap<Long, Long> sentAt = new TreeMap<>();

    /** The edits that have tickets. They are sent in any order, and any number of times. */
    private final List<TopicOrder> ticketed = new ArrayList<>();

    private TopicSettings confirmed = TopicSettings.NONE;

    private long start;
    private long end;
    private long highestDeletion;
    private int settingsSeen;
    private int viewsSeen;
    private boolean changing = true;

    TopicAdministrator(Cluster cluster, String topic, long minRetentionMs, boolean deletesRecords) {
        this.world = cluster.world;
        this.client = new Client(cluster);
        this.topic = topic;
        this.minRetentionMs = minRetentionMs;
        this.deletesRecords = deletesRecords;
        repeat();
    }

    void stopChanging() {
        changing = false;
    }

    /** Grows only while both the settings and the offsets can be read. */
    int confirmations() {
        return Math.min(settingsSeen, viewsSeen);
    }

    void forgetConfirmations() {
        settingsSeen = 0;
        viewsSeen = 0;
    }

    boolean hasSettingsAndRecords() {
        return confirmed.version() > 0 && end > 0;
    }

    boolean isEmpty() {
        return start == end;
    }

    private void repeat() {
        world.after(world.between(5 * MS, 300 * MS), () -> {
            client.refreshRing();
            NodeHost node = client.route(topic);
            node.call(broker -> request(node, broker));
            repeat();
        });
    }

    private void request(NodeHost node, Broker broker) {
        switch (world.random.nextInt(changing ? 7 : 2)) {
            case 0 -> order(broker, TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic)));
            case 1 ->
                broker.readState(client.ringVersion(), node.nanos(), List.of(PartitionRef.named(topic)), check(start));
            case 2 -> order(broker, nextEdit());
            case 3 -> deleteRecords(broker);
            case 4 -> appendTooMuch(broker);
            default -> append(broker);
        }
    }

    private TopicOrder nextEdit() {
        if (!ticketed.isEmpty() && world.chance(0.6)) {
            return ticketed.get(world.chance(0.6) ? ticketed.size() - 1 : world.random.nextInt(ticketed.size()));
        }
        long retentionMs = minRetentionMs + world.random.nextInt(RETENTION_SPREAD_MS);
        return TopicOrder.toConfigure(
                PartitionRef.named(topic),
                new SettingsEdit(
                        Map.of(TopicSetting.RETENTION_MS, retentionMs, TopicSetting.MAX_MESSAGE_BYTES, (long)
                                LIMIT_BYTES),
                        Set.of()));
    }

    private void order(Broker broker, TopicOrder order) {
        long least = confirmed.version();
        long leastTicket = Math.max(confirmed.lastTicket(), order.token());
        long lastIssued = ticketed.stream().mapToLong(TopicOrder::token).max().orElse(0);
        broker.manage(List.of(order), results -> {
            TopicResult result = results.get(0);
            if (result.outcome() == Outcome.NEEDS_TICKET) {
                world.require(result.token() > lastIssued, () -> topic + "'s tickets went back");
                ticketed.add(order.withTicketFrom(result));
            }
            if (result.outcome() != Outcome.OK) {
                return;
            }
            TopicSettings found = result.settings();
            world.require(
                    found.version() >= least && found.lastTicket() >= leastTicket,
                    () -> topic + "'s settings went back to " + found);
            world.require(
                    found.version() == 0
                            || ticketed.stream()
                                    .anyMatch(edit -> edit.token() == found.lastTicket()
                                            && edit.edit().given().equals(found.values())),
                    () -> topic + " has " + found + ", which isn't what its latest edit asked for");
            TopicSettings earlier = confirmedByVersion.computeIfAbsent(found.version(), version -> found);
            world.require(earlier.equals(found), () -> topic + " had both " + earlier + " and " + found);
            confirmed = found.version() > confirmed.version() ? found : confirmed;
            settingsSeen++;
        });
    }

    private void append(Broker broker) {
        long now = world.now();
        broker.append(Broker.NO_RING, batchOf(BATCH_BYTES), answers -> {
            if (answers.get(0).outcome() == Outcome.OK) {
                sentAt.put(answers.get(0).offset(), now);
            }
        });
    }

    private void appendTooMuch(Broker broker) {
        if (confirmed.version() > 0) {
            broker.append(
                    Broker.NO_RING,
                    batchOf(LIMIT_BYTES + 1),
                    answers -> world.require(
                            answers.get(0).outcome() != Outcome.OK, () -> topic + " took a batch over its limit"));
        }
    }

    private void deleteRecords(Broker broker) {
        if (deletesRecords) {
            long before = world.random.nextLong(end + 1);
            highestDeletion = Math.max(highestDeletion, before);
            broker.deleteRecords(
                    client.ringVersion(),
                    List.of(new RecordDeletion(PartitionRef.named(topic), before)),
                    check(Math.max(start, before)));
        }
    }

    private Consumer<List<TopicStateResult>> check(long leastStart) {
        return sightings -> {
            TopicView view = sightings.get(0).view();
            if (view == null) {
                return;
            }
            long found = view.deletedBefore();
            world.require(found >= leastStart, () -> "deleted records of " + topic + " came back, from " + found);
            Map.Entry<Long, Long> newestGone = sentAt.lowerEntry(found);
            world.require(
                    newestGone == null
                            || newestGone.getKey() < highestDeletion
                            || world.now() - newestGone.getValue() >= minRetentionMs * MS,
                    () -> "lost: " + topic + " starts at " + found + " too soon");
            world.require(view.bytesAppended() == view.end() * BATCH_BYTES, () -> topic + "'s size is miscounted");
            start = Math.max(start, found);
            end = Math.max(end, view.end());
            viewsSeen++;
        };
    }

    private List<Append> batchOf(int bytes) {
        return List.of(
                new Append(topic, TopicNames.hash(topic), Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(bytes)));
    }
}
