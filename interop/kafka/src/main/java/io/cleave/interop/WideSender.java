package io.cleave.interop;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A wide sender, as interop/README.md describes it. Started from its source, it also runs on the client that Spring brings. */
public final class WideSender {
    private WideSender() {}

    public static void main(String[] arguments) throws IOException {
        // Spring's logging writes to the standard output, which carries the answers.
        var answers = System.out;
        System.setOut(System.err);
        var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
        var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = orders.readLine(); line != null; line = orders.readLine()) {
            List<String> words = List.of(line.split(" "));
            Queue<String> confirmed = new ConcurrentLinkedQueue<>();
            for (String value : words.subList(1, words.size())) {
                producer.send(new ProducerRecord<>(words.get(0), value, value), (stored, failure) -> {
                    if (failure == null) {
                        confirmed.add(value);
                    }
                });
            }
            producer.flush();
            answers.println(String.join(" ", confirmed));
        }
    }
}
