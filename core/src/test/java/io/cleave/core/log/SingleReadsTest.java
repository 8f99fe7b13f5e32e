package io.cleave.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SingleReadsTest implements RecordSink {
    private static final int RECORDS = 300;

    private final List<Runnable> answers = new ArrayList<>();
    private final List<Integer> heard = new ArrayList<>();
    private int reads;
    private int lastWanted = RECORDS;

    @Test
    void recordsAndFailuresComeInOrderThoughLargeEarlyOnesAreLetGo() {
        CompletableFuture<Void> done = deliver();
        Random random = new Random(1);
        while (!answers.isEmpty()) {
            answers.remove(random.nextInt(answers.size())).run();
        }

        assertThat(done).isCompleted();
        assertThat(heard)
                .isEqualTo(IntStream.range(0, RECORDS)
                        .map(i -> i % 50 == 7 ? -i : i)
                        .boxed()
                        .toList());
        assertThat(reads).isGreaterThan(RECORDS);
    }

    @Test
    void aSinkThatHasHadEnoughHearsNoMore() {
        lastWanted = 3;
        CompletableFuture<Void> done = deliver();
        while (!answers.isEmpty()) {
            answers.remove(0).run();
        }

        assertThat(done).isCompleted();
        assertThat(heard).containsExactly(0, 1, 2, 3);
    }

    private CompletableFuture<Void> deliver() {
        List<RecordPosition> positions = IntStream.range(0, RECORDS)
                .mapToObj(i -> new RecordPosition(1, 0, i))
                .toList();
        return SingleReads.deliver(position -> read(position.at()), positions, this);
    }

    private CompletableFuture<byte[]> read(int number) {
        reads++;
        CompletableFuture<byte[]> read = new CompletableFuture<>();
        answers.add(() -> {
            if (number % 50 == 7) {
                read.completeExceptionally(new Expired(number));
            } else {
                read.complete(ByteBuffer.allocate(number < 250 ? 4 : 1 << 20)
                        .putInt(number)
                        .array());
            }
        });
        return read;
    }

    @Override
    public boolean accept(int index, ByteBuffer record) {
        heard.add(record.getInt());
        return index < lastWanted;
    }

    @Override
    public boolean failed(int index, Throwable cause) {
        assertThat(cause).isInstanceOf(Expired.class);
        return heard.add(-index);
    }
}
