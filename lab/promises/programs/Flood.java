import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.ring.Address;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cleave's clients as the only writers of many topics, so that each record's offset is known beforehand. While the file "flood"
 * exists, they write as fast as they can to the topics that it lists. The arguments are the servers and the number of topics.
 * There are too many records to log, so the record has each topic's counts, and every record that isn't as expected.
 */
public final class Flood {
    private static final int WRITERS = 24;
    private static final int WINDOW = 6000;
    private static final int MOST_RECORDS = 4_000_000;

    private Flood() {}

    public static void main(String[] arguments) throws Exception {
        Events events = new Events("flood");
        int count = Integer.parseInt(arguments[1]);
        List<Address> nodes = Stream.of(arguments[0].split(","))
                .map(server -> new Address(server.split(":")[0], 9092))
                .toList();
        ClientOptions options = ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(4));
        List<CleaveClient> clients = Stream.generate(() -> CleaveClient.connect(nodes, options))
                .limit(WRITERS)
                .toList();
        int[] sent = new int[count];
        AtomicIntegerArray acknowledged = new AtomicIntegerArray(count);
        Semaphore window = new Semaphore(WINDOW);
        Random random = new Random();
        int[] hot = {};
        Events.awaitWriting();
        for (int total = 0; total < MOST_RECORDS && (total % 20 != 0 || Events.isWriting()); total++) {
            if (total >= count && total % (hot.length == 0 ? 20 : 2000) == 0) {
                hot = Files.readAllLines(Path.of("flood")).stream().mapToInt(Integer::parseInt).toArray();
                Thread.sleep(hot.length == 0 ? 20 : 0);
            }
            int topic = total < count ? total : hot.length > 0 ? hot[random.nextInt(hot.length)] : random.nextInt(count);
            int n = sent[topic]++;
            window.acquire();
            clients.get(topic % WRITERS).append("m" + topic, value(topic, n)).whenComplete((offset, failure) -> {
                if (failure != null || offset != n) {
                    events.log("flood fault", "t", topic, "n", n, "o", offset, "why", failure);
                } else {
                    acknowledged.incrementAndGet(topic);
                }
                window.release();
            });
        }
        window.acquire(WINDOW);
        events.log("done", "who", "flood");
        System.in.read();
        List<String> names = IntStream.range(0, count).mapToObj(topic -> "m" + topic).toList();
        Map<String, Long> ends = clients.get(0).endOffsets(names).get();
        int[] read = new int[count];
        clients.get(0)
                .readAll(names, record -> {
                    int topic = Integer.parseInt(record.topic().substring(1));
                    if (record.offset() != read[topic] || !Arrays.equals(record.value(), value(topic, read[topic]))) {
                        events.log("flood fault", "t", topic, "o", record.offset(), "why", "read for " + read[topic]);
                    }
                    read[topic]++;
                })
                .get();
        for (int topic = 0; topic < count; topic++) {
            events.log("flooded", "acked", acknowledged.get(topic), "read", read[topic], "end", ends.get("m" + topic), "t", topic);
        }
        Runtime.getRuntime().halt(0);
    }

    private static byte[] value(int topic, int n) {
        return (topic + ":" + n).getBytes(StandardCharsets.UTF_8);
    }
}
