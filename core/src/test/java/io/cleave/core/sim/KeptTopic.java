package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.sim.KeyedBatches.Row;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has one topic kept, from its creation or from some later moment, writes to it, and keeps showing it to {@link KeptRecords}.
 * Each view is read as if all that had been released when it was asked for were gone.
 */
final class KeptTopic {
    private static final long PRODUCER = 77;
    private static final SettingRules RULES = new SettingRules(Retention.DEFAULT, FormatLevel.newest());

    private final Cluster cluster;
    private final World world;
    private final Client client;
    private final PartitionRef ref;
    private final KeptRecords records;
    private final Readers readers;
    private final long lastingMs;
    private final int keys;
    private final long gap;
    private final boolean deletesRecords;
    private final Map<String, String> settings = new TreeMap<>();

    /** The one change of settings that is under way. */
    private @Nullable TopicOrder order;

    private @Nullable Append unacknowledged;
    private boolean exists;
    private boolean isChanging = true;
    private long keptSince = Long.MAX_VALUE;
    private boolean knowsItsStart;
    private List<StoredBatch> lastRead = List.of();
    private @Nullable TopicView lastView;
    private long lastAskedAt;

    /** Gives readers that answer at once. */
    interface Readers {
        /** Without all that has been released so far. */
        LogReader unreleased();

        LogReader readerFrom(LongUnaryOperator starts);
    }

    KeptTopic(Cluster cluster, String topic) {
        this(cluster, topic, cluster.fakeLogs(), 0);
    }

    /** @param lastingMs if positive, the retention that it has from its creation on, and that is longer than the cluster's */
    KeptTopic(Cluster cluster, String topic, Readers readers, long lastingMs) {
        this.readers = readers;
        this.lastingMs = lastingMs;
        this.cluster = cluster;
        world = cluster.world;
        client = new Client(cluster);
        ref = PartitionRef.named(topic);
        records = new KeptRecords(world, topic);
        keys = (int) world.between(1, 200);
        gap = world.between(20 * MS, 2 * SECOND);
        deletesRecords = world.chance(0.2);
        drawSettings();
        if (lastingMs > 0 || world.chance(0.5)) {
            order = TopicOrder.of(TopicAction.CREATE, ref)
                    .with(edit().applyTo(TopicSettings.NONE))
                    .wantingTicket();
        } else {
            order = TopicOrder.of(TopicAction.CREATE, ref).wantingTicket();
            editLater(() -> {});
        }
        repeat(gap, this::append);
        repeat(100 * MS, this::sendOrder);
        repeat(800 * MS, this::look);
        repeat(5 * SECOND, this::deleteRecords);
    }

    long recordsWritten() {
        return records.end();
    }

    /** Reads the archive of the last view through a real log. */
    CompletableFuture<?> readArchive(LogReader logs) {
        return lastView instanceof KeptView kept ? readArchive(kept, logs) : CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<?> readArchive(KeptView kept, LogReader logs) {
        Extent root = kept.archive().root();
        if (root == null) {
            return CompletableFuture.completedFuture(null);
        }
        var reader = kept.archiveIn(logs);
        return reader.blocksFrom(List.of(root), 0, Long.MAX_VALUE)
                .thenCompose(blocks -> Futures.all(blocks, block -> reader.batchesOf(block, Long.MAX_VALUE)));
    }

    void deleteAll() {
        records.deletedBefore = records.end();
        repeat(
                SECOND,
                (node, broker) -> broker.deleteRecords(
                        Broker.NO_RING, List.of(new RecordDeletion(ref, records.end())), results -> {}));
    }

    boolean isEmpty() {
        return lastView != null && lastView.deletedBefore() == records.end();
    }

    void stopChanging() {
        isChanging = false;
    }

    boolean wasReadSince(long time) {
        return lastAskedAt >= time && order == null && unacknowledged == null;
    }

    /** Whether each key has one record left, or the settings don't ask for that. */
    boolean isClean() {
        List<Row> keyed = lastRead.stream()
                .flatMap(batch -> KeyedBatches.rowsOf(batch).stream())
                .filter(row -> row.key() != KeyedBatches.NO_KEY)
                .toList();
        return !compacts()
                || lastRead.stream().anyMatch(batch -> KeyedBatches.isStubborn(batch.offset()))
                || (keyed.stream().map(Row::key).distinct().count() == keyed.size()
                        && keyed.stream().noneMatch(row -> row.isTombstone() && row.offset() < records.end() - 1));
    }

    void lookEverywhere() {
        cluster.nodes.forEach(node -> node.call(broker -> look(node, broker)));
    }

    private void drawSettings() {
        records.lagMs = world.chance(0.3) ? world.between(100, 4000) : 0;
        records.tombstoneMs = world.between(1, 6000);
        settings.put("min.compaction.lag.ms", Long.toString(records.lagMs));
        settings.put("delete.retention.ms", Long.toString(records.tombstoneMs));
        settings.put("cleanup.policy", world.any(List.of("compact", "compact", "compact,delete", "delete")));
        records.retentionMs = world.chance(0.3) ? world.between(4000, 15_000) : KeptRecords.NEVER;
        if (lastingMs > 0) {
            records.retentionMs = lastingMs;
            settings.put("cleanup.policy", world.chance(0.8) ? "delete" : "compact,delete");
        }
        settings.put(
                "retention.ms", records.retentionMs == KeptRecords.NEVER ? "-1" : Long.toString(records.retentionMs));
        if (world.chance(0.3)) {
            settings.put("segment.ms", "100");
        }
    }

    private boolean compacts() {
        return settings.getOrDefault("cleanup.policy", "").contains("compact");
    }

    private SettingsEdit edit() {
        if (compacts()) {
            records.mayBeCompacted();
        }
        Map<TopicSetting, Long> given = new EnumMap<>(TopicSetting.class);
        try {
            for (Map.Entry<String, String> each : settings.entrySet()) {
                TopicSetting setting = RULES.settingWith(each.getKey());
                given.put(setting, RULES.parse(setting, each.getValue()));
            }
        } catch (SettingRules.InvalidSettingException e) {
            throw new AssertionError(e);
        }
        return new SettingsEdit(given, Set.of());
    }

    private void editLater(Runnable change) {
        world.after(world.random.nextLong(8 * SECOND), () -> {
            if (order != null) {
                editLater(change);
            } else if (isChanging || keptSince == Long.MAX_VALUE) {
                change.run();
                order = TopicOrder.toConfigure(ref, edit());
            }
        });
    }

    private void repeat(long meanGap, BiConsumer<NodeHost, Broker> request) {
        world.after(world.random.nextLong(2 * meanGap), () -> {
            client.refreshRing();
            NodeHost node = client.route(ref.hash());
            node.call(broker -> request.accept(node, broker));
            repeat(meanGap, request);
        });
    }

    private void sendOrder(NodeHost node, Broker broker) {
        TopicOrder sent = order;
        if (sent == null) {
            return;
        }
        broker.manage(List.of(sent), results -> {
            Outcome outcome = sent.equals(order) ? results.get(0).outcome() : Outcome.UNKNOWN;
            if (outcome == Outcome.NEEDS_TICKET) {
                order = sent.withTicketFrom(results.get(0));
            } else if (outcome == Outcome.OK || outcome == Outcome.ALREADY_EXISTS) {
                confirmed(sent);
                node.call(again -> look(node, again));
            }
        });
    }

    private void confirmed(TopicOrder sent) {
        order = null;
        exists = true;
        if (sent.action() == TopicAction.CREATE && sent.settings().version() == 0) {
            return;
        }
        knowsItsStart |= sent.action() == TopicAction.CREATE;
        keptSince = Math.min(keptSince, world.now());
        if (!compacts()) {
            records.isNotCompacted();
        }
        String shortest = Long.toString(KeptSimulationTest.LEAST_RETENTION_MS);
        if (shortest.equals(settings.get("retention.ms"))) {
            editLater(() -> settings.put("retention.ms", "-1"));
        } else if (lastingMs == 0 && world.chance(0.15)) {
            // It stops being kept for a while.
            editLater(() -> {
                records.retentionMs = KeptSimulationTest.LEAST_RETENTION_MS;
                settings.putAll(Map.of("cleanup.policy", "delete", "retention.ms", shortest));
            });
        } else if (world.chance(0.4)) {
            editLater(() -> settings.put("cleanup.policy", compacts() ? "delete" : "compact"));
        }
    }

    private void append(NodeHost unused, Broker broker) {
        if (unacknowledged == null && exists && isChanging) {
            long base = records.end();
            boolean mayLackKeys = records.compactedTo == 0 && order == null && world.chance(0.1);
            List<Row> rows = Stream.generate(() -> mayLackKeys
                            ? records.add(KeyedBatches.NO_KEY, false)
                            : records.add(world.random.nextInt(keys), world.chance(0.25)))
                    .limit(world.between(1, 6))
                    .toList();
            long maxTimestamp = rows.stream().mapToLong(Row::timestamp).max().orElseThrow();
            unacknowledged = new Append(
                            ref,
                            false,
                            PRODUCER,
                            0,
                            (int) base,
                            rows.size(),
                            maxTimestamp,
                            ByteBuffer.wrap(KeyedBatches.encode(base, rows)))
                    .withKeys();
        }
        Append sent = unacknowledged;
        if (sent != null) {
            broker.append(Broker.NO_RING, List.of(sent), answers -> {
                if (answers.get(0).outcome() == Outcome.OK && sent.equals(unacknowledged)) {
                    world.require(
                            answers.get(0).offset() == sent.sequence(),
                            () -> ref + " stored a batch at another offset");
                    unacknowledged = null;
                }
            });
        }
    }

    private void deleteRecords(NodeHost node, Broker broker) {
        if (deletesRecords && isChanging) {
            long before = world.chance(0.5) ? records.end() : world.random.nextLong(records.end() + 1);
            if (cluster.nemesis.isAtWork() && world.chance(0.3)) {
                // The owner then has a deletion in memory that may never be durable.
                cluster.nemesis.strike(Nemesis.Fault.CUT_FROM_LOGS, node, 10 * SECOND);
            }
            records.deletedBefore = Math.max(records.deletedBefore, before);
            broker.deleteRecords(Broker.NO_RING, List.of(new RecordDeletion(ref, before)), results -> {});
        }
    }

    private void look(NodeHost node, Broker broker) {
        long askedAt = world.now();
        long leastEnd = unacknowledged == null ? records.end() : unacknowledged.sequence();
        if (askedAt <= keptSince) {
            return;
        }
        LogReader logs = readers.unreleased();
        broker.readState(Broker.NO_RING, node.nanos(), List.of(ref), results -> {
            TopicView view = results.get(0).view();
            world.require(
                    results.get(0).outcome() != Outcome.NO_SUCH_TOPIC && (view == null || view.end() >= leastEnd),
                    () -> "lost: the end of " + ref);
            if (view != null) {
                learnStart(view);
                checkNeeds(view);
                lastView = view;
                lastRead = records.check(view, logs, askedAt);
                lastAskedAt = askedAt;
            }
        });
    }

    /** A round goes by what an archive says that it needs, so that must be enough to read all of it. */
    private void checkNeeds(TopicView view) {
        if (view instanceof KeptView kept && kept.archive().root() != null) {
            Map<Long, Long> needs = kept.archive().needs().stream()
                    .collect(Collectors.toMap(Archive.Need::logId, Archive.Need::firstEntry));
            var all = readArchive(kept, readers.readerFrom(logId -> needs.getOrDefault(logId, Long.MAX_VALUE)));
            world.require(!all.isCompletedExceptionally(), () -> ref + " needs more than " + kept.archive());
        }
    }

    /** What had reached the cluster's retention before the topic was kept may have gone. */
    private void learnStart(TopicView view) {
        if (!knowsItsStart
                && view.deletedBefore() > records.deletedBefore
                && records.ageMs(view.deletedBefore() - 1) >= KeptSimulationTest.LEAST_RETENTION_MS) {
            records.deletedBefore = view.deletedBefore();
        }
        knowsItsStart = true;
    }
}
