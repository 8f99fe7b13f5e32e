package io.cleave.core.sim;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes batches of uneven sizes to a topic with {@code retention.bytes}. No key repeats, so passes remove nothing. */
final class LimitedTopic {
    private static final long PRODUCER = 79;
    private static final int MOST_ROWS = 12;
    private static final long COMPACT_AND_DELETE = 1;

    private final World world;
    private final Cluster cluster;
    private final Client client;
    private final PartitionRef ref;
    private final KeptRecords rows;
    private final Map<TopicSetting, Long> settings = new EnumMap<>(TopicSetting.class);

    /** By each batch's first offset. */
    private final NavigableMap<Long, Integer> sizes = new TreeMap<>();

    private @Nullable TopicOrder order;
    private @Nullable Append unacknowledged;
    private boolean isWriting = true;
    private long limit;
    private long deletedBefore;
    private long start;
    private long firstStored;

    LimitedTopic(Cluster cluster, String name) {
        this.cluster = cluster;
        world = cluster.world;
        client = new Client(cluster);
        ref = PartitionRef.named(name);
        rows = new KeptRecords(world, name);
        limit = world.chance(0.5) ? 1 << 30 : world.between(3000, 9000);
        settings.put(TopicSetting.RETENTION_BYTES, limit);
        settings.put(TopicSetting.RETENTION_MS, -1L);
        if (world.chance(0.6)) {
            settings.put(TopicSetting.CLEANUP_POLICY, COMPACT_AND_DELETE);
            settings.put(TopicSetting.MAX_COMPACTION_LAG_MS, 100L);
        }
        order = TopicOrder.of(TopicAction.CREATE, ref)
                .with(new SettingsEdit(settings, Set.of()).applyTo(TopicSettings.NONE))
                .wantingTicket();
        step();
    }

    boolean isSettled() {
        return order == null && (isWriting || unacknowledged == null);
    }

    void stopWriting() {
        isWriting = false;
    }

    void lowerTheLimit() {
        limit = world.between(1000, 3000);
        order = TopicOrder.toConfigure(ref, new SettingsEdit(Map.of(TopicSetting.RETENTION_BYTES, limit), Set.of()));
    }

    void deleteMost() {
        deletedBefore = Math.max(0, rows.end() - world.between(1, MOST_ROWS));
    }

    /** Its oldest batch doesn't count, since no part of one goes. */
    boolean isWithinItsLimit() {
        return isSettled() && bytesFrom(start + 1) <= limit + limit / 8;
    }

    boolean storesNothingDeleted() {
        return start >= deletedBefore && (firstStored >= start || KeyedBatches.isStubborn(firstStored));
    }

    private void step() {
        client.refreshRing();
        NodeHost node = client.route(ref.hash());
        node.call(this::sendOrder);
        node.call(this::append);
        if (start < deletedBefore) {
            node.call(broker -> broker.deleteRecords(
                    Broker.NO_RING, List.of(new RecordDeletion(ref, deletedBefore)), results -> {}));
        }
        node.call(broker -> look(node, broker));
        world.after(world.random.nextLong(200 * World.MS), this::step);
    }

    private void sendOrder(Broker broker) {
        TopicOrder sent = order;
        if (sent != null) {
            broker.manage(List.of(sent), results -> {
                if (sent.equals(order)) {
                    order = switch (results.get(0).outcome()) {
                        case NEEDS_TICKET -> sent.withTicketFrom(results.get(0));
                        case OK, ALREADY_EXISTS -> null;
                        default -> sent;
                    };
                }
            });
        }
    }

    private void append(Broker broker) {
        if (unacknowledged == null && isWriting) {
            long base = rows.end();
            List<KeyedBatches.Row> some = Stream.generate(() -> rows.add((int) rows.end(), false))
                    .limit(world.between(1, MOST_ROWS))
                    .toList();
            byte[] batch = KeyedBatches.encode(base, some);
            sizes.put(base, batch.length);
            unacknowledged =
                    new Append(ref, false, PRODUCER, 0, (int) base, some.size(), 0, ByteBuffer.wrap(batch)).withKeys();
        }
        Append sent = unacknowledged;
        if (sent != null) {
            broker.append(
                    Broker.NO_RING,
                    List.of(sent),
                    answers -> unacknowledged = answers.get(0).outcome() == Outcome.OK && sent.equals(unacknowledged)
                            ? null
                            : unacknowledged);
        }
    }

    private void look(NodeHost node, Broker broker) {
        LogReader logs = cluster.fakeLogs().unreleased();
        broker.readState(Broker.NO_RING, node.nanos(), List.of(ref), results -> {
            TopicView view = results.get(0).view();
            if (view == null) {
                return;
            }
            start = view.start(logs).join();
            world.require(
                    start <= deletedBefore || bytesFrom(start) - bytesFrom(view.end()) >= limit,
                    () -> "lost: %s starts at %d, which leaves less than %d bytes".formatted(ref, start, limit));
            firstStored = start == view.end()
                    ? start
                    : KeyedBatches.rowsOf(view.read(logs, start, 1).join().get(0))
                            .get(0)
                            .offset();
            world.require(firstStored <= start, () -> "lost: the first record of " + ref);
        });
    }

    private long bytesFrom(long offset) {
        return sizes.tailMap(offset).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }
}
