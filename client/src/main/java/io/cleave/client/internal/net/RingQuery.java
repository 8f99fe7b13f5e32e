package io.cleave.client.internal.net;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.Tags;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Asks one node for a newer ring, on a socket of its own. The first request of each doubt is answered at once, which shows that the
 * node is alive. It holds the next until it has news. The socket is kept for a while, since late appends cause doubt after doubt.
 */
final class RingQuery implements Transport.Reply {
    private static final long ANSWER_WITHIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A node holds a question for two seconds at most. */
    private static final long HELD_AT_MOST_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A node that lets it go sooner, and without news, holds too many. */
    private static final long HELD_AT_LEAST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long KEPT_UNUSED_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Or a node that is behind could be the only one that rare doubts ever ask. */
    private static final long LIFE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long NO_VERSION = -1;

    private final Connection connection;
    private final long openedAtNanos;
    private long askedAtNanos;
    private boolean everAnswered;
    private boolean answered;
    private long heldAtVersion = NO_VERSION;

    RingQuery(Connection connection, long now) {
        this.connection = connection;
        openedAtNanos = now;
        askedAtNanos = now;
    }

    /** Whether the node has shown, in this doubt, that it is there to bring the news. */
    boolean isHeard() {
        return answered;
    }

    boolean isOver() {
        return connection.isEnded();
    }

    boolean isWaiting() {
        return connection.isWaiting();
    }

    /** Unless it is asked something before then. */
    long endsAtNanos() {
        return Math.min(askedAtNanos + KEPT_UNUSED_NANOS, openedAtNanos + LIFE_NANOS);
    }

    void poll(long now, long ringVersion, boolean inDoubt) {
        if (connection.isWaiting()) {
            if (now - askedAtNanos > (answered ? HELD_AT_MOST_NANOS : ANSWER_WITHIN_NANOS)) {
                end();
            }
        } else if (!connection.isOpen() || now >= endsAtNanos()) {
            end();
        } else if (everAnswered && !inDoubt) {
            answered = false;
        } else if (answered && ringVersion > heldAtVersion) {
            heldAtVersion = ringVersion;
            MetadataRequestData request = noTopics();
            request.unknownTaggedFields().add(new RawTaggedField(Tags.AWAIT_RING, new byte[0]));
            ask(request, now);
        } else if (answered && now - askedAtNanos < HELD_AT_LEAST_NANOS) {
            end();
        } else {
            answered = false;
            heldAtVersion = NO_VERSION;
            ask(noTopics(), now);
        }
    }

    private void ask(MetadataRequestData request, long now) {
        askedAtNanos = now;
        connection.send(request, HELD_AT_MOST_NANOS, this);
    }

    void end() {
        connection.end();
    }

    @Override
    public void answered(ApiMessage response) {
        answered = true;
        everAnswered = true;
    }

    @Override
    public void lost() {}

    private static MetadataRequestData noTopics() {
        return new MetadataRequestData().setTopics(List.of()).setAllowAutoTopicCreation(false);
    }
}
