package io.cleave.interop;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.QueryableStoreTypes;

/**
 * Keeps, for each account, the set of event numbers that it has had, until the event {@code close}. A set shows every lost
 * update, and doesn't mind the repeated ones that at-least-once processing allows.
 *
 * <p>Its arguments are the bootstrap servers and a folder for its state. It answers the line {@code state} with its store,
 * and stops at any other.
 */
public final class Accounts {
    private static final String STORE = "events-by-account";

    private Accounts() {}

    public static void main(String[] args) throws IOException {
        StreamsBuilder builder = new StreamsBuilder();
        // This needs a repartition topic, and the windows a changelog that is both compacted and expired.
        KGroupedStream<String, String> events =
                builder.<String, String>stream("events").groupBy((account, event) -> account);
        events.aggregate(
                () -> "0",
                (account, event, seen) -> event.equals("close")
                        ? null
                        : new BigInteger(seen).setBit(Integer.parseInt(event)).toString(),
                Materialized.as(STORE));
        events.windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1))).count();

        Properties settings = new Properties();
        settings.setProperty("application.id", "accounts");
        settings.setProperty("bootstrap.servers", args[0]);
        settings.setProperty("state.dir", args[1]);
        settings.setProperty("default.key.serde", Serdes.StringSerde.class.getName());
        settings.setProperty("default.value.serde", Serdes.StringSerde.class.getName());
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.start();
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        while ("state".equals(orders.readLine())) {
            System.out.println(stateOf(streams));
        }
        streams.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP));
        System.out.println(streams.state());
    }

    private static String stateOf(KafkaStreams streams) {
        Map<String, String> state = new TreeMap<>();
        var query = StoreQueryParameters.fromNameAndType(STORE, QueryableStoreTypes.<String, String>keyValueStore());
        try (KeyValueIterator<String, String> all = streams.store(query).all()) {
            all.forEachRemaining(each -> state.put(each.key, each.value));
            return state.toString();
        } catch (InvalidStateStoreException | IllegalStateException notRunning) {
            return streams.state().name();
        }
    }
}
