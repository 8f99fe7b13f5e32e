package io.cleave.core.sim;

import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.Remains;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.recovery.RemainsSearch;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes to a topic through losses of disks, and demands every acknowledged record of which no lost entry had a copy. */
final class SurvivingTopic {
    enum Kind {
        ORDINARY,
        LONG_LIVED,
        COMPACTED
    }

    final PartitionRef ref;
    /** Hears of each acknowledgement, with the node that gave it and the table that this had when it was asked. */
    BiConsumer<NodeHost, Table> onAcknowledged = (node, table) -> {};

    private final Cluster cluster;
    private final World world;
    private final Kind kind;
    private final InsistentClient client;
    /** The batches that must stay once they are acknowledged. No two are alike. */
    private final Set<String> owed = new LinkedHashSet<>();

    private final Map<String, Long> acknowledged = new HashMap<>();
    private boolean isWriting = true;
    private int sent;

    SurvivingTopic(Cluster cluster, String name, Kind kind) {
        this.cluster = cluster;
        this.kind = kind;
        world = cluster.world;
        ref = PartitionRef.named(name);
        client = new InsistentClient(cluster);
        TopicOrder create = TopicOrder.of(TopicAction.CREATE, ref);
        Map<TopicSetting, Long> settings = kind == Kind.COMPACTED
                ? Map.of(TopicSetting.CLEANUP_POLICY, 1L)
                : Map.of(TopicSetting.RETENTION_MS, TopicSettings.UNLIMITED);
        client.order(
                kind == Kind.ORDINARY
                        ? create
                        : create.with(new SettingsEdit(settings, Set.of()).applyTo(TopicSettings.NONE)),
                Set.of(Outcome.OK, Outcome.ALREADY_EXISTS),
                result -> {});
        client.awaitAnswers();
        writeEvery(world.between(20 * World.MS, 400 * World.MS));
    }

    void setWriting(boolean writing) {
        isWriting = writing;
    }

    void excuseWhatLayIn(byte[] lostEntry) {
        owed.removeIf(textOf(lostEntry)::contains);
        ByteReader in = new ByteReader(lostEntry);
        EntryHeader.read(in);
        while (in.remaining() > 0) {
            byte[] record = in.raw(in.int32());
            ByteReader head = new ByteReader(record);
            // Its batches may be compressed.
            if (RecordKind.read(head) == RecordKind.PACKED_BLOCK) {
                new ArchiveRecords(head.int64(), head.int64())
                        .blockIn(record, (offset, offsets, batch) -> textOf(batch))
                        .batches()
                        .forEach(owed::remove);
            }
        }
    }

    /** Returns what excuses, at a restore, all that wasn't acknowledged by now. */
    Runnable backUp() {
        Set<String> saved = Set.copyOf(acknowledged.keySet());
        return () -> acknowledged.keySet().retainAll(saved);
    }

    /** A kept topic must come to be read to its end without an error. In an ordinary one, only what is lost may fail. */
    void awaitWhole() {
        long deadline = world.now() + 20 * Cluster.RECOVERY_BOUND;
        for (String obstacle = readBack(); !obstacle.isEmpty(); obstacle = readBack()) {
            String last = obstacle;
            world.require(world.now() < deadline, () -> "stuck: " + kind + " " + ref.label() + ": " + last);
            followAdvice();
            world.runFor(World.SECOND);
        }
    }

    private void writeEvery(long gap) {
        if (isWriting) {
            write();
        }
        world.after(world.random.nextLong(2 * gap), () -> writeEvery(gap));
    }

    private void write() {
        NodeHost node = owner();
        byte[] batch = KeyedBatches.encode(0, List.of(new KeyedBatches.Row(0, sent++, false, 0, ref.hash())));
        node.call(broker -> {
            Table table = node.table();
            broker.append(
                    Broker.NO_RING,
                    List.of(new Append(ref, false, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.wrap(batch))),
                    answers -> {
                        world.require(
                                answers.get(0).outcome() != Outcome.NO_SUCH_TOPIC,
                                () -> "lost: the whole of " + ref.label());
                        if (answers.get(0).outcome() == Outcome.OK) {
                            acknowledged.put(textOf(batch), answers.get(0).offset());
                            onAcknowledged.accept(node, table);
                        }
                    });
        });
        owed.add(textOf(batch));
    }

    /** Returns what keeps it from doing so, or nothing. */
    private String readBack() {
        List<String> due = owed.stream().filter(acknowledged::containsKey).toList();
        List<TopicStateResult> answers = new ArrayList<>();
        NodeHost node = owner();
        node.call(broker -> broker.readState(Broker.NO_RING, node.nanos(), List.of(ref), answers::addAll));
        LogReader logs = cluster.fakeLogs().unexpired();
        TopicView view = world.runUntil(() -> !answers.isEmpty(), World.SECOND)
                ? answers.get(0).view()
                : null;
        if (view == null) {
            return "no owner serves it";
        }
        LogReader left = new LogsLeft(cluster, logs, kind == Kind.ORDINARY);
        Map<String, Long> read = new HashMap<>();
        for (long next = view.deletedBefore(); next < view.end(); ) {
            try {
                StoredBatch batch = view.read(left, next, 1).join().get(0);
                read.put(textOf(batch.batch()), batch.offset());
                next = batch.end();
            } catch (CompletionException failure) {
                if (kind != Kind.ORDINARY || !LostEntryException.caused(failure)) {
                    return "offset " + next + " gives " + failure.getCause();
                }
                next++;
            }
        }
        due.forEach(batch -> world.require(
                read.containsKey(batch),
                () -> "lost: offset %d of %s %s".formatted(acknowledged.get(batch), kind, ref.label())));
        read.forEach((batch, offset) -> world.require(
                offset.equals(acknowledged.getOrDefault(batch, offset)),
                () -> ref.label() + " has another record at " + offset));
        return "";
    }

    /** As an operator would. */
    private void followAdvice() {
        Matcher advice = Pattern.compile(
                        Pattern.quote(ref.label()) + " can't be rewritten: [^;]*Delete its records before (\\d+)")
                .matcher(String.join(
                        ";",
                        cluster.leader().isLeading()
                                ? cluster.leader().overview().expiry().holdUps()
                                : List.of()));
        if (advice.find()) {
            long before = Long.parseLong(advice.group(1));
            world.require(kind == Kind.COMPACTED, () -> ref.label() + " waits for its operator");
            owed.removeIf(batch -> acknowledged.getOrDefault(batch, Long.MAX_VALUE) < before);
            owner().call(broker ->
                    broker.deleteRecords(Broker.NO_RING, List.of(new RecordDeletion(ref, before)), results -> {}));
        }
    }

    NodeHost owner() {
        return cluster.hostOf(cluster.store.table().partitionOf(ref.hash()).owner());
    }

    private static String textOf(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    /** Reads that take no time. Only an ordinary topic's may search, since a kept one must be mended. */
    private static final class LogsLeft implements WholeEntries {
        private final Cluster cluster;
        private final LogReader unexpired;
        private final @Nullable RemainsSearch search;
        private final Queue<Runnable> tasks = new ArrayDeque<>();

        LogsLeft(Cluster cluster, LogReader unexpired, boolean searches) {
            this.cluster = cluster;
            this.unexpired = unexpired;
            search = searches
                    ? new RemainsSearch(
                            this,
                            () -> CompletableFuture.completedFuture(
                                    cluster.fakeLogs().durableEnds()),
                            cluster.store::table,
                            tasks::add)
                    : null;
        }

        @Override
        public CompletableFuture<byte[]> readEntry(long logId, long entry) {
            return unexpired
                    .readEntry(logId, entry)
                    .thenCompose(
                            bytes -> cluster.fakeLogs().losses.unlessLost(logId, entry, bytes, cluster.store.table()));
        }

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return unexpired.firstKept(logId);
        }

        @Override
        public CompletableFuture<Remains> remainsOf(long hash, long life) {
            if (search == null) {
                return CompletableFuture.completedFuture(Remains.NONE);
            }
            var unused = search.remainsOf(hash, life);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            return search.remainsOf(hash, life);
        }
    }
}
