package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.topic.TopicView;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LowWatermarksTest {
    private final LogReader logs = new MemoryLogs();

    @Test
    void aDeletedTopicsStartIsNotShownForItsSuccessor() {
        LowWatermarks starts = new LowWatermarks(logs);
        assertThat(starts.of(7, view(1, 5, 10))).isEqualTo(5);

        assertThat(starts.of(7, view(2, 0, 20))).isZero();
    }

    /** A topic whose records before {@code start} have expired. */
    private static TopicView view(long life, long start, long end) {
        return (TopicView) Proxy.newProxyInstance(
                TopicView.class.getClassLoader(),
                new Class<?>[] {TopicView.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "life" -> life;
                    case "start" -> CompletableFuture.completedFuture(start);
                    case "end" -> end;
                    default -> 0L;
                });
    }
}
