package io.cleave.server.kafka.produce;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.function.Consumer;

/** How the batches of one stock client's connection get to their owners. */
public interface StockRoute {
    /**
     * From any thread, while the request has its connection's turn.
     *
     * @param isAwaited false for a producer that wants no answer
     * @param answer runs on the I/O thread
     */
    void append(KafkaRequest request, boolean isAwaited, List<Append> appends, Consumer<List<Appended>> answer);

    /** For how long an answer asks its client to pause. On the I/O thread. */
    default int pauseMillis() {
        return 0;
    }
}
