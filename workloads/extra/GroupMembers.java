import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Some members of one group that reads every topic, so that a large group can be spread over machines as a real one is. It takes
 * a node's address, the number of members, and the Unix time at which to stop. For each second in which records were written,
 * it prints how many it got, the longest delay in milliseconds, and the group's generation.
 */
public final class GroupMembers {
    private record Second(long records, long worstMillis, int generation) {
        Second plus(Second other) {
            return new Second(
                    records + other.records,
                    Math.max(worstMillis, other.worstMillis),
                    Math.max(generation, other.generation));
        }
    }

    private static final Map<Long, Second> SECONDS = new ConcurrentSkipListMap<>();

    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            Set<String> topics = admin.listTopics().names().get();
            Stream.generate(() -> new Thread(() -> consume(args[0], topics)))
                    .limit(Integer.parseInt(args[1]))
                    .forEach(Thread::start);
        }
        Thread.sleep(1000 * Long.parseLong(args[2]) - System.currentTimeMillis());
        SECONDS.forEach((second, got) ->
                System.out.println(second + " " + got.records() + " " + got.worstMillis() + " " + got.generation()));
        System.exit(0);
    }

    private static void consume(String node, Set<String> topics) {
        Map<String, Object> settings = Map.ofEntries(
                Map.entry("bootstrap.servers", node),
                Map.entry("group.id", "large"),
                Map.entry("auto.commit.interval.ms", 1000),
                Map.entry("metric.reporters", ""),
                Map.entry("partition.assignment.strategy", CooperativeStickyAssignor.class.getName()));
        var member = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        member.subscribe(topics);
        while (true) {
            for (var record : member.poll(Duration.ofMillis(200))) {
                long delay = System.currentTimeMillis() - record.timestamp();
                SECONDS.merge(
                        record.timestamp() / 1000,
                        new Second(1, delay, member.groupMetadata().generationId()),
                        Second::plus);
            }
        }
    }
}
