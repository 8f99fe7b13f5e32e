package io.cleave.interop;

import java.util.List;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.KStream;

/** A bank, as interop/README.md describes it, on Kafka Streams. */
public final class StreamsBank {
    private StreamsBank() {}

    public static void main(String[] args) {
        String bank = args[1];
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> postings = builder.<String, String>stream(bank + "-transfers")
                .flatMap((key, transfer) -> {
                    String[] words = transfer.split(" ", -1);
                    return List.of(KeyValue.pair(words[0], "-" + words[2]), KeyValue.pair(words[1], words[2]));
                });
        postings.to(bank + "-postings");
        postings.groupByKey()
                .reduce((balance, amount) -> Long.toString(Long.parseLong(balance) + Long.parseLong(amount)))
                .toStream()
                .to(bank + "-balances");

        Properties settings = new Properties();
        settings.setProperty("application.id", bank);
        settings.setProperty("bootstrap.servers", args[0]);
        settings.setProperty("state.dir", args[2]);
        settings.setProperty("processing.guarantee", "exactly_once_v2");
        settings.setProperty("num.stream.threads", "2");
        // Its successor would otherwise wait for 45 s after each kill.
        settings.setProperty("session.timeout.ms", "6000");
        settings.setProperty("default.key.serde", Serdes.StringSerde.class.getName());
        settings.setProperty("default.value.serde", Serdes.StringSerde.class.getName());
        new KafkaStreams(builder.build(), settings).start();
    }
}
