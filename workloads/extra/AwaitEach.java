import io.cleave.client.CleaveClient;
import java.util.Arrays;

/** Times a writer that awaits each answer before its next append. {@code measure --await-each-at} runs it. */
class AwaitEach {
    private static final long WARM_UP_NANOS = 8_000_000_000L;
    private static final int APPENDS = 500;

    public static void main(String[] args) {
        try (CleaveClient client = CleaveClient.connect(args[0])) {
            for (long began = System.nanoTime(); System.nanoTime() - began < WARM_UP_NANOS; ) {
                timeAppend(client);
            }
            double[] millis = new double[APPENDS];
            Arrays.setAll(millis, i -> timeAppend(client));
            Arrays.sort(millis);
            System.out.printf(
                    "awaiting each answer: p50 %.2f ms, p99 %.2f ms%n",
                    millis[APPENDS / 2], millis[APPENDS * 99 / 100]);
        }
    }

    private static double timeAppend(CleaveClient client) {
        long began = System.nanoTime();
        client.append("await-each", new byte[200]).join();
        return (System.nanoTime() - began) / 1e6;
    }
}
