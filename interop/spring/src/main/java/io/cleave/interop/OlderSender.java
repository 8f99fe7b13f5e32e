package io.cleave.interop;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends each line's "TOPIC VALUE" through the Java client that Spring brings, and answers "sent". */
public final class OlderSender {
    private OlderSender() {}

    public static void main(String[] arguments) throws Exception {
        // Spring's logging writes to the standard output, which carries the answers.
        var answers = System.out;
        System.setOut(System.err);
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (String line = orders.readLine(); line != null; line = orders.readLine()) {
                String[] words = line.split(" ", 2);
                producer.send(new ProducerRecord<>(words[0], words[1])).get();
                answers.println("sent");
            }
        }
    }
}
