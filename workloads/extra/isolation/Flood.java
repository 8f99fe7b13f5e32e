import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.Endpoints;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A tenant whose clients write, read and list as fast as they are let. It reads its token, and then a line to stop at. */
final class Flood {
    private static final int TOPICS = 8;
    private static final int RECORD_BYTES = 2000;
    private static final int UNANSWERED_RECORDS = 4000;
    private static final LongAdder WRITTEN = new LongAdder();
    private static final LongAdder READ = new LongAdder();
    private static final LongAdder LISTS = new LongAdder();

    private interface Work {
        void run() throws Exception;
    }

    public static void main(String[] args) throws Exception {
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
        List<String> topics =
                IntStream.range(0, TOPICS).mapToObj(i -> args[0] + i).toList();
        Endpoints doors = new Endpoints(
                List.of(Address.parse(args[1])),
                List.of(Address.parse(args[2])),
                new Credentials(Path.of(args[3]), orders.readLine()));
        System.out.println("ready");
        long began = System.nanoTime();
        for (List<Address> entry : List.of(doors.nodes(), doors.gateways(), doors.nodes(), doors.gateways())) {
            keepDoing(() -> write(SteadyWriter.throughStockProducer(doors.stockSettings(entry)), topics));
            keepDoing(() -> write(SteadyWriter.through(doors.connect(ClientOptions.DEFAULTS)), topics));
            keepDoing(() -> read(doors.stockSettings(entry), topics));
            keepDoing(() -> list(doors.stockSettings(entry)));
        }
        orders.readLine();
        double seconds = (System.nanoTime() - began) / 1e9;
        System.out.printf(
                "the flood wrote %.1f MB/s, read %.1f MB/s and got %.0f lists a second%n",
                WRITTEN.sum() / seconds / 1e6, READ.sum() / seconds / 1e6, LISTS.sum() / seconds);
        Runtime.getRuntime().halt(0);
    }

    private static void write(SteadyWriter.Target target, List<String> topics) throws InterruptedException {
        Semaphore window = new Semaphore(UNANSWERED_RECORDS);
        for (int i = 0; ; i = (i + 1) % TOPICS) {
            window.acquire();
            target.apply(topics.get(i), new byte[RECORD_BYTES]).whenComplete((offset, failure) -> {
                WRITTEN.add(failure == null ? RECORD_BYTES : 0);
                window.release();
            });
        }
    }

    private static void read(Map<String, Object> settings, List<String> topics) {
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(
                    topics.stream().map(topic -> new TopicPartition(topic, 0)).toList());
            consumer.seekToBeginning(consumer.assignment());
            while (true) {
                READ.add((long) RECORD_BYTES
                        * consumer.poll(Duration.ofSeconds(1)).count());
            }
        }
    }

    private static void list(Map<String, Object> settings) throws Exception {
        try (Admin admin = Admin.create(settings)) {
            while (true) {
                admin.listTopics().names().get();
                LISTS.increment();
            }
        }
    }

    private static void keepDoing(Work work) {
        new Thread(() -> {
                    while (true) {
                        try {
                            work.run();
                        } catch (Exception e) {
                            e.printStackTrace();
                        }
                    }
                })
                .start();
    }
}
