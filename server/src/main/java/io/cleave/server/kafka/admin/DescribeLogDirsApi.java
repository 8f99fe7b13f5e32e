package io.cleave.server.kafka.admin;

import com.google.common.collect.Lists;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.Logs;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/**
 * This node's disk, and the partitions that it serves. Their records are mixed with others' on many disks, so a size is
 * an estimate: the records that are left, at the partition's average size.
 */
final class DescribeLogDirsApi {
    /** Keeps each turn on the node's thread short, and bounds the reads of indexes. */
    private static final int PARTITIONS_PER_STEP = 256;

    /** The bytes of a request could name far more. */
    private static final int MAX_NAMED_PARTITIONS = 1 << 17;

    private final Broker broker;
    private final Logs logs;
    private final String directory;

    /** A report on all partitions is large, so they are made one after the other. */
    private CompletableFuture<?> lastFullReport = CompletableFuture.completedFuture(null);
    /** The one that hasn't begun yet. All who ask meanwhile share it, so no line of requests can form. */
    private @Nullable CompletableFuture<DescribeLogDirsResult> nextFullReport;

    DescribeLogDirsApi(Broker broker, Logs logs, String directory) {
        this.broker = broker;
        this.logs = logs;
        this.directory = directory;
    }

    void handle(KafkaRequest request, Executor thread) {
        Struct asked = SchemaReader.read(request, DescribeLogDirsRequestData.SCHEMAS);
        CompletableFuture<DescribeLogDirsResult> result;
        if (asked.get("topics") == null) {
            result = joinNextFullReport(thread);
        } else {
            List<PartitionRef> partitions = partitionsIn(asked);
            request.memory().holdEntries(partitions.size());
            Report report = new Report(thread, request::hasLostItsClient);
            result = report.resultAfter(report.add(partitions));
        }
        // A connection with many open requests isn't read, so its hang-up must be looked for.
        request.after(result.thenCompose(done -> request.lateness().catchUpWithClient()), thread, () -> {
            if (request.hasLostItsClient()) {
                request.answerNothing();
            } else {
                request.answer(new DescribeLogDirsResponseData().setResults(List.of(result.join())));
            }
        });
    }

    private synchronized CompletableFuture<DescribeLogDirsResult> joinNextFullReport(Executor thread) {
        if (nextFullReport == null) {
            nextFullReport = lastFullReport.thenComposeAsync(earlier -> beginFullReport(thread), thread);
            lastFullReport = nextFullReport.handle((result, failure) -> null);
        }
        return nextFullReport;
    }

    private synchronized CompletableFuture<DescribeLogDirsResult> beginFullReport(Executor thread) {
        nextFullReport = null;
        Report report = new Report(thread, () -> false);
        return report.resultAfter(report.addFrom(Long.MIN_VALUE));
    }

    private static List<PartitionRef> partitionsIn(Struct asked) {
        Set<PartitionRef> partitions = new TreeSet<>();
        for (Struct topic : SchemaReader.structs(asked, "topics")) {
            String name = (String) topic.get("topic");
            for (Object index : (Object[]) topic.get("partitions")) {
                if (Refusal.ofName(name, (Integer) index) == null) {
                    partitions.add(PartitionRef.named(name, (Integer) index));
                }
            }
        }
        if (partitions.size() > MAX_NAMED_PARTITIONS) {
            throw new MalformedException("a request may name " + MAX_NAMED_PARTITIONS + " partitions at most");
        }
        return List.copyOf(partitions);
    }

    private final class Report {
        private final Executor thread;
        private final BooleanSupplier isAbandoned;
        private final long begunAtNanos = System.nanoTime();
        private final Map<String, DescribeLogDirsTopic> topics = new TreeMap<>();

        Report(Executor thread, BooleanSupplier isAbandoned) {
            this.thread = thread;
            this.isAbandoned = isAbandoned;
        }

        CompletableFuture<Void> addFrom(long firstHash) {
            CompletableFuture<PartitionPage> listed = new CompletableFuture<>();
            broker.listPartitions(firstHash, listed::complete);
            return listed.thenComposeAsync(
                    page -> page.isLast()
                            ? add(page.partitions())
                            : add(page.partitions()).thenCompose(done -> addFrom(page.lastHash() + 1)),
                    thread);
        }

        CompletableFuture<Void> add(List<PartitionRef> partitions) {
            CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
            for (List<PartitionRef> some : Lists.partition(partitions, PARTITIONS_PER_STEP)) {
                done = done.thenCompose(earlier -> look(some));
            }
            return done;
        }

        private CompletableFuture<Void> look(List<PartitionRef> partitions) {
            if (isAbandoned.getAsBoolean()) {
                return CompletableFuture.completedFuture(null);
            }
            CompletableFuture<List<TopicStateResult>> seen = new CompletableFuture<>();
            broker.readState(Broker.NO_RING, begunAtNanos, partitions, seen::complete);
            return seen.thenComposeAsync(
                    results -> CompletableFuture.allOf(IntStream.range(0, partitions.size())
                            .mapToObj(i ->
                                    measure(partitions.get(i), results.get(i).view()))
                            .toArray(CompletableFuture[]::new)),
                    thread);
        }

        private CompletableFuture<Void> measure(PartitionRef partition, @Nullable TopicView view) {
            if (view == null) {
                return CompletableFuture.completedFuture(null);
            }
            return view.start(logs)
                    .thenAcceptAsync(
                            start -> topics.computeIfAbsent(
                                            partition.topic(), name -> new DescribeLogDirsTopic().setName(name))
                                    .partitions()
                                    .add(new DescribeLogDirsPartition()
                                            .setPartitionIndex(partition.index())
                                            .setPartitionSize(view.estimatedBytesFrom(start))),
                            thread);
        }

        CompletableFuture<DescribeLogDirsResult> resultAfter(CompletableFuture<Void> gathering) {
            return gathering.handleAsync((done, failure) -> result(failure == null), thread);
        }

        private DescribeLogDirsResult result(boolean whole) {
            DescribeLogDirsResult result = new DescribeLogDirsResult().setLogDir(directory);
            DiskUsage disk = logs.diskUsage();
            if (disk.totalBytes() > 0) {
                result.setTotalBytes(disk.totalBytes()).setUsableBytes(disk.freeBytes());
            }
            return whole
                    ? result.setTopics(List.copyOf(topics.values()))
                    : result.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
        }
    }
}
