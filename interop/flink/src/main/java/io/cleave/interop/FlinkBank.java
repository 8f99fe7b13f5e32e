package io.cleave.interop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A bank, as interop/README.md describes it, on Flink. It goes on from the last checkpoint in its folder. */
public final class FlinkBank {
    private FlinkBank() {}

    public static void main(String[] args) throws Exception {
        String servers = args[0];
        String bank = args[1];
        Path checkpoints = Files.createDirectories(Path.of(args[2]));
        Configuration settings = Configuration.fromMap(Map.of(
                "parallelism.default",
                "2",
                "execution.checkpointing.interval",
                "500ms",
                "execution.checkpointing.dir",
                checkpoints.toUri().toString(),
                "execution.checkpointing.externalized-checkpoint-retention",
                "RETAIN_ON_CANCELLATION"));
        lastCheckpointIn(checkpoints)
                .ifPresent(last -> settings.setString("execution.state-recovery.path", last.toString()));
        StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment(settings);

        KafkaSource<String> transfers = KafkaSource.<String>builder()
                .setBootstrapServers(servers)
                .setTopics(bank + "-transfers")
                .setGroupId(bank)
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build();
        DataStream<Tuple2<String, Long>> postings = flink.fromSource(
                        transfers, WatermarkStrategy.noWatermarks(), "transfers")
                .flatMap(FlinkBank::post, Types.TUPLE(Types.STRING, Types.LONG));
        postings.sinkTo(sink(servers, bank + "-postings"));
        postings.keyBy(posting -> posting.f0, Types.STRING).sum(1).sinkTo(sink(servers, bank + "-balances"));
        flink.execute(bank);
    }

    private static void post(String transfer, Collector<Tuple2<String, Long>> postings) {
        String[] words = transfer.split(" ", -1);
        postings.collect(Tuple2.of(words[0], -Long.parseLong(words[2])));
        postings.collect(Tuple2.of(words[1], Long.parseLong(words[2])));
    }

    private static KafkaSink<Tuple2<String, Long>> sink(String servers, String topic) {
        return KafkaSink.<Tuple2<String, Long>>builder()
                .setBootstrapServers(servers)
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(topic)
                .setRecordSerializer((each, context, time) -> new ProducerRecord<>(
                        topic, each.f0.getBytes(UTF_8), each.f1.toString().getBytes(UTF_8)))
                .build();
    }

    private static Optional<Path> lastCheckpointIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.endsWith("_metadata"))
                    .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
        }
    }
}
