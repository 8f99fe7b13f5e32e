package io.cleave.server.kafka.moves;

import io.cleave.core.passing.Lane;
import io.cleave.core.passing.Passing;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.produce.StockRoute;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LaneConnection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Lane} of one connection. It begins with the first request, since the first append may still be on its way when it is asked about. */
public final class StockLane implements StockRoute {
    private record Begun(Lane lane, LaneConnection connection) {}

    private final Passing passing;
    private final Farewell farewell;
    private @Nullable Begun begun;
    private boolean isPlain;

    public StockLane(Passing passing, Farewell farewell) {
        this.passing = passing;
        this.farewell = farewell;
    }

    public static long firstTimestamp(Append append) {
        return append.batch().getLong(Batches.BASE_TIMESTAMP);
    }

    /** For every request, on the I/O thread. */
    public void note(KafkaRequest request) {
        if (begun == null) {
            LaneConnection connection = new LaneConnection(request);
            begun = new Begun(passing.connected(PlainProducers.clientOf(request), connection), connection);
        }
    }

    @Override
    public void append(KafkaRequest request, boolean isAwaited, List<Append> appends, Consumer<List<Appended>> answer) {
        Lane.Producer producer = !isAwaited
                ? Lane.Producer.SILENT
                : request.client().followsHintsAtOnce() ? Lane.Producer.FOLLOWS_HINTS : Lane.Producer.WAITING;
        request.onIoThreadAtOnce(() -> {
            Begun own = Objects.requireNonNull(begun);
            if (!isPlain && appends.get(0).producer() == Append.NO_PRODUCER) {
                if (!farewell.admits(own.connection, isAwaited)) {
                    request.hangUp("this node is stopping");
                    return;
                }
                isPlain = true;
            }
            own.lane.append(appends, producer, results -> request.guarded(() -> answer.accept(results)));
        });
    }

    @Override
    public int pauseMillis() {
        return isPlain ? farewell.pauseMillis() : 0;
    }

    /** On the I/O thread. */
    public void end() {
        if (begun != null) {
            begun.lane.end();
        }
        if (begun != null && isPlain) {
            farewell.ended(begun.connection);
        }
    }
}
