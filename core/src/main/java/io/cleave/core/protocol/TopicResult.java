package io.cleave.core.protocol;

import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link TopicOrder}.
 *
 * @param topic how the topic stood afterwards, if the order found or created it
 * @param token from {@link io.cleave.core.topic.TopicAction#PREPARE_PARTITION}, or the ticket that comes with {@link Outcome#NEEDS_TICKET}
 * @param settings those of the partition that the order found or created
 * @param clock if the order named its asker, or found a topic whose name has lately been deleted
 * @param loggedBytes what the order has put into the log, for which the asker's token is charged
 */
public record TopicResult(
        Outcome outcome,
        @Nullable TopicInfo topic,
        long token,
        TopicSettings settings,
        OwnerClock clock,
        int loggedBytes) {
    public static final TopicResult NOT_OWNER = of(Outcome.NOT_OWNER);
    public static final TopicResult UNKNOWN = of(Outcome.UNKNOWN);

    public TopicResult(Outcome outcome, @Nullable TopicInfo topic, long token, TopicSettings settings) {
        this(outcome, topic, token, settings, OwnerClock.NONE, 0);
    }

    public static TopicResult of(Outcome outcome) {
        return new TopicResult(outcome, null, 0, TopicSettings.NONE);
    }

    public static TopicResult of(Outcome outcome, TopicInfo topic) {
        return new TopicResult(outcome, topic, 0, TopicSettings.NONE);
    }

    public TopicResult with(OwnerClock newClock) {
        return new TopicResult(outcome, topic, token, settings, newClock, loggedBytes);
    }

    public TopicResult afterLogging(int bytes) {
        return bytes == 0 ? this : new TopicResult(outcome, topic, token, settings, clock, bytes);
    }

    /** The asker calls it once, as the answer comes. */
    public TopicResult receivedAt(long nowNanos) {
        return clock.log() == 0 ? this : with(clock.receivedAt(nowNanos));
    }

    /** Whether an owner has said how things stand, so that asking again is of no use. */
    public boolean isDecided() {
        return outcome != Outcome.NOT_OWNER
                && outcome != Outcome.UNKNOWN
                && outcome != Outcome.PENDING
                && outcome != Outcome.NEEDS_TICKET;
    }

    /** For the outcomes that always come with it. */
    public TopicInfo found() {
        return Objects.requireNonNull(topic);
    }
}
