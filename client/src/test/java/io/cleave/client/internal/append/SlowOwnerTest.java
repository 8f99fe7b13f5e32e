package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.Attempt;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.model.RelayedOwner;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A crowd of writers, each with 40 appends a second for one hot owner. All times are the model's. */
class SlowOwnerTest implements ClientListener {
    private static final int WRITERS = 200;
    private static final int APPENDS_PER_MILLI = 8;
    private static final int TOPICS = 5000;
    private static final byte[] VALUE = new byte[500];

    private final RelayedOwner owner = new RelayedOwner();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Appender> writers = new ArrayList<>();
    private int written;
    private int acknowledged;
    private int failedAttempts;
    private long worstWaitMillis;
    private long longestFailedAttemptMillis;

    SlowOwnerTest() {
        ClientOptions options = ClientOptions.DEFAULTS.withListener(this);
        for (int i = 0; i < WRITERS; i++) {
            writers.add(new Appender(owner.connect(), owner.cluster, random.split(), options, this::finished));
        }
        write(300);
        owner.directMessages = 0;
    }

    @Test
    void anOwnerThatFallsBehindGetsEachAppendOnceInFullerMessagesAndCatchesUp() {
        owner.appendsPerMilli = 12;
        double usualMessage = appendsPerMessageDuring(500);

        owner.appendsPerMilli = 3;
        double whileSlow = appendsPerMessageDuring(4000);
        owner.appendsPerMilli = 12;
        double whileCatchingUp = appendsPerMessageDuring(4000);
        write(2000);

        assertThat(worstWaitMillis).as("the owner was far behind").isGreaterThan(1500);
        assertThat(owner.appends).isLessThanOrEqualTo(written);
        assertThat(owner.directMessages).isZero();
        assertThat(Math.min(whileSlow, whileCatchingUp)).isGreaterThan(usualMessage);
        assertThat(written - acknowledged).isLessThan(50 * APPENDS_PER_MILLI);
    }

    @Test
    void aFrozenRelayIsLeftWithinAFewRoundTripsSinceTheOtherAnswers() {
        owner.frozen.add(1);
        write(1000);

        assertThat(worstWaitMillis).isBetween(60L, 150L);
        assertThat(written - acknowledged).isLessThan(10 * APPENDS_PER_MILLI);
        assertThat(owner.directMessages).isZero();
    }

    @Test
    void relaysThatAllStallTogetherAreKept() {
        owner.frozen.addAll(List.of(1, 2));
        write(500);

        assertThat(failedAttempts).isZero();
        assertThat(owner.directMessages).isZero();
    }

    @Test
    void aFrozenOwnerHoldsUpNoConnectionToARelayForLongerThanThat() {
        owner.frozen.add(RelayedOwner.OWNER);
        write(610);

        assertThat(longestFailedAttemptMillis).isBetween(600L, 605L);
        assertThat(failedAttempts).as("the youngest fail with the oldest").isGreaterThan(300 * APPENDS_PER_MILLI);
    }

    private double appendsPerMessageDuring(int millis) {
        int appends = owner.appends;
        int messages = owner.messages;
        write(millis);
        return (double) (owner.appends - appends) / (owner.messages - messages);
    }

    private void write(int millis) {
        for (int milli = 0; milli < millis; milli++) {
            for (int i = 0; i < APPENDS_PER_MILLI; i++) {
                written++;
                String topic = "topic-" + random.nextInt(1 + random.nextInt(TOPICS));
                writers.get(random.nextInt(WRITERS))
                        .add(new PendingAppend(topic, VALUE, owner.cluster.nanos(), () -> {}));
            }
            writers.forEach(Appender::poll);
            owner.passOneMilli();
        }
    }

    private void finished(PendingAppend append) {
        worstWaitMillis = Math.max(worstWaitMillis, millisSince(append.acceptedAtNanos));
    }

    @Override
    public void attemptEnded(String topic, byte[] value, Attempt attempt, long offset) {
        if (attempt.result() == Attempt.Result.STORED) {
            acknowledged++;
        } else {
            failedAttempts++;
            longestFailedAttemptMillis = Math.max(longestFailedAttemptMillis, millisSince(attempt.sentAtNanos()));
        }
    }

    private long millisSince(long nanos) {
        return (owner.cluster.nanos() - nanos) / 1_000_000;
    }
}
