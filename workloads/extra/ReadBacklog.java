import io.cleave.client.CleaveClient;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import java.nio.ByteBuffer;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Cleave's own client, for {@code comparison/compare cleave-reads}. For each line "PREFIX TOPICS PARTITIONS RECORDS" it follows
 * those topics from their start, and prints the nanoseconds until it has had so many records.
 */
class ReadBacklog {
    public static void main(String[] args) throws InterruptedException {
        try (CleaveClient client = CleaveClient.connect(args[0])) {
            for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
                System.out.println(time(client, in.next(), in.nextInt(), in.nextInt(), in.nextInt()));
            }
        }
    }

    private static long time(CleaveClient client, String prefix, int topics, int partitions, int records)
            throws InterruptedException {
        CountDownLatch left = new CountDownLatch(records);
        long began = System.nanoTime();
        try (Tail tail = client.tail(record -> count(record, left))) {
            for (int i = 0; i < topics * partitions; i++) {
                tail.follow(prefix + i / partitions, i % partitions, 0);
            }
            if (!left.await(3, TimeUnit.MINUTES)) {
                throw new IllegalStateException("the records don't come");
            }
            return System.nanoTime() - began;
        }
    }

    private static void count(TopicRecord record, CountDownLatch left) {
        if (ByteBuffer.wrap(record.value()).getLong(Integer.BYTES) != record.offset()) {
            throw new IllegalStateException("a wrong record came");
        }
        left.countDown();
    }
}
