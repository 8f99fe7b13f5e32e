package io.cleave.server.kafka.moves;

import io.cleave.server.kafka.produce.StockRoute;
import io.cleave.core.passing.Lane;
import io.cleave.core.passing.Passing;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LaneConnection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Lane} of one connection. It begins with the first request, since the first append may still be on its way when it is asked about. */
public final class StockLane implements StockRoute {
    private final Passing passing;
    private @Nullable Lane lane;

    public StockLane(Passing passing) {
        this.passing = passing;
    }

    /** For every request, on the I/O thread. */
    public void note(KafkaRequest request) {
        if (lane == null) {
            lane = passing.connected(PlainProducers.clientOf(request), new LaneConnection(request));
        }
    }

    @Override
    public void append(KafkaRequest request, boolean isAwaited, List<Append> appends, Consumer<List<Appended>> answer) {
        Lane.Producer producer = !isAwaited
                ? Lane.Producer.SILENT
                : request.client().followsHintsAtOnce() ? Lane.Producer.FOLLOWS_HINTS : Lane.Producer.WAITING;
        request.onIoThreadAtOnce(() -> Objects.requireNonNull(lane)
                .append(appends, producer, results -> request.guarded(() -> answer.accept(results))));
    }

    /** On the I/O thread. */
    public void end() {
        if (lane != null) {
            lane.end();
        }
    }
}
