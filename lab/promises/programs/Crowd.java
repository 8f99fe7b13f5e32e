import io.cleave.client.CleaveClient;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Many live readers of one topic that has three writers, and of another that is made anew again and again. There are too many reads
 * to log, so the record has how far each reader came, and every record that isn't as expected. The argument is the servers.
 */
public final class Crowd {
    private static final int WRITERS = 3;
    private static final int TAILS = 14;
    private static final int CONSUMERS = 4;

    private final Events events = new Events("crowd");
    private final Map<Long, String> values = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> positions = new ConcurrentHashMap<>();
    private final String servers;
    private volatile int life;

    private Crowd(String servers) throws IOException {
        this.servers = servers;
    }

    public static void main(String[] arguments) throws Exception {
        new Crowd(arguments[0]).run();
    }

    private void run() throws InterruptedException {
        CleaveClient client = CleaveClient.connect(servers);
        client.create("crowd").join();
        List<Thread> writers = new ArrayList<>(List.of(start(this::relive)));
        for (int i = 0; i < WRITERS; i++) {
            writers.add(start(this::write));
        }
        for (int i = 0; i < TAILS + CONSUMERS; i++) {
            String who = "reader" + i;
            positions.put(who, new AtomicLong());
            start(i < TAILS ? () -> tail(who) : () -> consume(who));
        }
        for (Thread writer : writers) {
            writer.join();
        }
        long end = client.endOffset("crowd").join();
        for (int i = 0; i < 900 && positions.values().stream().anyMatch(position -> position.get() < end); i++) {
            Thread.sleep(100);
        }
        positions.forEach((who, position) -> events.log("followed", "who", who, "to", position, "end", end, "known", values.size()));
        events.log("done", "who", "crowd", "lives", life);
    }

    private static Thread start(Runnable work) {
        Thread thread = new Thread(work);
        thread.start();
        return thread;
    }

    private static void pause(int mostMs) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(mostMs) * 1_000_000L);
    }

    private static boolean isWriting(boolean hasBegun) {
        while (!hasBegun && !Events.isWriting()) {
            pause(200);
        }
        return Events.isWriting();
    }

    private void write() {
        CleaveClient client = CleaveClient.connect(servers);
        for (int n = 0; isWriting(n > 0); n++, pause(20)) {
            String value = Thread.currentThread().getName() + ":" + n + " ".repeat(n % 100 == 0 ? 20_000 : 0);
            byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
            client.append("crowd", bytes)
                    .thenAccept(offset -> agree("a writer", offset, value))
                    .exceptionally(failure -> null)
                    .join();
        }
    }

    private void agree(String who, long offset, String value) {
        if (!values.computeIfAbsent(offset, first -> value.strip()).equals(value.strip())) {
            events.log("crowd fault", "who", who, "o", offset, "v", value.strip(), "why", "others have " + values.get(offset));
        }
    }

    private void got(String who, long offset, String value) {
        agree(who, offset, value);
        long due = positions.get(who).getAndSet(offset + 1);
        if (offset != due) {
            events.log("crowd fault", "who", who, "o", offset, "why", "it was at " + due);
        }
    }

    /** Each record names its topic's life and its offset. */
    private void relive() {
        CleaveClient client = CleaveClient.connect(servers);
        try {
            for (; isWriting(life > 0); life++) {
                for (int n = 0; n < 40; n++, pause(30)) {
                    client.append("relived", (life + ":" + n).getBytes(StandardCharsets.UTF_8)).join();
                }
                client.delete("relived").join();
            }
        } catch (CompletionException outage) {
            events.log("error", "who", "relived", "why", outage);
        }
    }

    private void tail(String who) {
        CleaveClient client = CleaveClient.connect(servers);
        client.tail(record -> got(who, record.offset(), text(record))).follow("crowd", 0);
        while (true) {
            int first = life;
            try (Tail tail = client.tail(record -> {
                String[] parts = text(record).split(":");
                if (Integer.parseInt(parts[0]) < first || Long.parseLong(parts[1]) != record.offset()) {
                    events.log("crowd fault", "who", who, "o", record.offset(), "v", text(record), "why", "life " + first + " had begun");
                }
            })) {
                tail.follow("relived", 0);
                pause(2000);
            }
        }
    }

    private static String text(TopicRecord record) {
        return new String(record.value(), StandardCharsets.UTF_8);
    }

    private void consume(String who) {
        Map<String, Object> settings = Map.of("bootstrap.servers", servers, "auto.offset.reset", "none");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(new TopicPartition("crowd", 0)));
        consumer.seek(new TopicPartition("crowd", 0), 0);
        while (true) {
            consumer.poll(Duration.ofSeconds(1)).forEach(record -> got(who, record.offset(), record.value()));
            pause(ThreadLocalRandom.current().nextInt(500) == 0 ? 15_000 : 10);
        }
    }
}
