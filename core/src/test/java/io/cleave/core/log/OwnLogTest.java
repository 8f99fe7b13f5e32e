package io.cleave.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OwnLogTest implements Clock, Logs.Writer {
    private long nanos;
    private int checks;
    private long writeNanos;
    private final OwnLog log = new OwnLog(1, this, this, Duration.ofMillis(5));

    @Test
    void onFullDisksAnAnswerWaitsForALaterCheckInsteadOfAWrite() {
        List<String> answered = new ArrayList<>();
        log.flushEntry();
        log.setOutOfSpace(true);
        for (String request : List.of("first", "second")) {
            log.confirmAfter(nanos);
            log.afterDurable(() -> answered.add(request));
            log.checkIfWanted();
        }
        assertThat(log.dueAtNanos()).isEqualTo(Long.MAX_VALUE);

        log.checked(1);
        log.checkIfWanted();
        assertThat(answered).as("before the earlier entry is durable").isEmpty();
        log.durable(1);
        assertThat(answered).containsExactly("first");
        nanos = 700;
        assertThat(log.stalledNanos()).isEqualTo(700);
        log.checked(2);
        assertThat(answered).containsExactly("first", "second");
    }

    @Test
    void aLogIsStalledOnlySinceItLastMadeProgress() {
        nanos = 1000;
        log.flushEntry();
        log.flushEntry();
        nanos = 1900;
        assertThat(log.stalledNanos()).isEqualTo(900);

        log.durable(1);
        nanos = 2000;
        assertThat(log.stalledNanos()).isEqualTo(100);

        log.durable(2);
        assertThat(log.stalledNanos()).isZero();
    }

    @Test
    void aWriterThatAwaitsEachAnswerStopsWaitingForTheLingerUntilAnotherAppears() {
        for (int write = 0; write < 5; write++) {
            request();
            log.flushEntry();
            log.durable(log.entriesCut());
        }
        request();
        assertThat(log.dueAtNanos()).isEqualTo(nanos);
        log.flushEntry();

        request();
        assertThat(log.dueAtNanos()).isEqualTo(nanos + 5_000_000);
    }

    @Test
    void aHandOverIsWrittenAtOnceHoweverManyWritesAreUnanswered() {
        for (int write = 0; write < 8; write++) {
            log.flushEntry();
        }
        request();
        assertThat(log.dueAtNanos()).isEqualTo(Long.MAX_VALUE);
        log.expedite();
        assertThat(log.dueAtNanos()).isEqualTo(nanos);
    }

    @Test
    void whileNoWriteIsAnsweredFurtherOnesComeAfterLongerGaps() {
        List<Long> gapsMicros = new ArrayList<>();
        log.flushEntry();
        for (request(); log.dueAtNanos() != Long.MAX_VALUE; request()) {
            gapsMicros.add((log.dueAtNanos() - nanos) / 1000);
            nanos = log.dueAtNanos();
            log.flushEntry();
        }

        assertThat(gapsMicros).containsExactly(5000L, 5000L, 5000L, 7500L, 11_250L, 16_875L, 25_312L);
    }

    @Test
    void readersOfOneTurnShareOneCheckAndCauseNoWrite() {
        List<String> answered = twoReadersOfAQuietLog();
        assertThat(checks).isOne();
        assertThat(answered).isEmpty();

        log.checked(1);
        assertThat(answered).hasSize(2);
        assertThat(log.dueAtNanos()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aCheckThatStaysUnansweredIsFollowedByAWriteWhichProvesTheSame() {
        List<String> answered = twoReadersOfAQuietLog();
        assertThat(log.dueAtNanos()).isEqualTo(nanos + 15_000_000);

        log.flushEntry();
        assertThat(log.dueAtNanos()).isEqualTo(Long.MAX_VALUE);
        log.durable(2);
        assertThat(answered).hasSize(2);
        assertThat(log.stalledNanos()).isZero();
    }

    @Test
    void aBusyLogWritesWhenItsLastWriteIsDurableAndAQuietOneGathers() {
        writeEntriesOf(30);
        request();
        log.flushEntry();
        request();
        assertThat(log.dueAtNanos()).as("while a slow write is under way").isEqualTo(nanos + 2_000_000);
        nanos += 1_000_000;
        log.durable(log.entriesCut());
        assertThat(log.dueAtNanos()).isLessThanOrEqualTo(nanos);

        writeEntriesOf(2);
        request();
        assertThat(log.dueAtNanos()).isGreaterThan(nanos + 3_000_000);
        log.hurry();
        assertThat(log.dueAtNanos()).isLessThan(nanos + 1_000_000);
    }

    @Test
    void aLogGathersForLongerWhileItsWritesAreSlow() {
        writeEntriesOf(8);
        request();
        assertThat(log.dueAtNanos() - nanos).isBetween(900_000L, 1_100_000L);

        writeNanos = 1_200_000;
        writeEntriesOf(8);
        request();
        assertThat(log.dueAtNanos() - (nanos - writeNanos)).isBetween(2_900_000L, 3_100_000L);
    }

    @Test
    void whatDistantDisksNeedToBeKeptBusyIsNoBacklog() {
        for (int write = 0; write < 50; write++) {
            writeLargeEntry();
            nanos += 30_000_000;
            log.durable(log.entriesCut());
        }
        writeLargeEntry();
        assertThat(log.backlogBytes()).isZero();

        for (int write = 0; write < 9; write++) {
            writeLargeEntry();
        }
        assertThat(log.backlogBytes()).isBetween(750_000L, 850_000L);
    }

    @Test
    void norIsWhatDisksNeedThatBecomeSlowWhileTheLogIsNeverIdle() {
        Queue<Long> durableAt = new ArrayDeque<>();
        long entriesDurable = 0;
        long mostLately = 0;
        for (int step = 0; step < 600; step++) {
            nanos += 5_000_000;
            if (!log.isCrowded(nanos)) {
                log.begin(RecordKind.APPEND).sized(new byte[100_000]);
                log.end();
                log.flushEntry();
                durableAt.add(nanos + (step < 100 ? 5_000_000 : 150_000_000));
            }
            while (!durableAt.isEmpty() && durableAt.element() <= nanos) {
                durableAt.remove();
                log.durable(++entriesDurable);
            }
            mostLately = step < 400 ? 0 : Math.max(mostLately, log.backlogBytes());
        }

        assertThat(durableAt).as("entries under way").hasSizeGreaterThan(25);
        assertThat(mostLately).isLessThan(512 << 10);
    }

    @Test
    void anAnswerThatRestsOnNothingPendingWaitsForNoSyncAndPrecedesLaterChanges() {
        List<String> answered = twoReadersOfAQuietLog();
        log.checked(1);
        answered.clear();
        log.begin(RecordKind.APPEND);
        log.end();
        log.afterDurable(() -> answered.add("append"));
        assertThat(log.hasOnlyRoutinePending()).isTrue();
        assertThat(log.isDurable(log.stamp())).isFalse();

        log.afterProof(nanos, () -> answered.add("checked"), () -> {});
        log.checkIfWanted();
        log.afterProof(nanos, () -> answered.add("too late for the check"), () -> {});
        log.checked(2);
        assertThat(answered).containsExactly("checked");
        log.afterDurable(() -> answered.add("later append"));
        log.flushEntry();
        log.durable(2);
        assertThat(answered).containsExactly("checked", "append", "too late for the check", "later append");

        request();
        assertThat(log.hasOnlyRoutinePending())
                .as("after a change to a whole topic")
                .isFalse();
    }

    private void writeLargeEntry() {
        log.begin(RecordKind.TOPICS).sized(new byte[100_000]);
        log.end();
        log.flushEntry();
    }

    private void writeEntriesOf(int appends) {
        for (int write = 0; write < 50; write++) {
            for (int append = 0; append < appends; append++) {
                request();
            }
            log.flushEntry();
            nanos += writeNanos;
            log.durable(log.entriesCut());
        }
    }

    private List<String> twoReadersOfAQuietLog() {
        log.flushEntry();
        log.durable(1);
        nanos += 1000;
        List<String> answered = new ArrayList<>();
        for (String reader : List.of("first", "second")) {
            log.confirmAfter(nanos);
            log.hurry();
            log.afterDurable(() -> answered.add(reader));
        }
        log.checkIfWanted();
        return answered;
    }

    private void request() {
        log.begin(RecordKind.TOPICS);
        log.end();
        log.appendsWait(1);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Override
    public void append(ByteBuffer entry) {}

    @Override
    public void checkpointed(long replayFrom) {}

    @Override
    public boolean canCheckOpen() {
        return true;
    }

    @Override
    public void checkOpen() {
        checks++;
    }

    @Override
    public void abandon() {}

    @Test
    void heldAnswersWaitForTheEntryThatEndsTheCheckpoint() {
        OwnLog held = ListWriter.log(1, new ArrayList<>());
        List<String> heard = new ArrayList<>();
        held.holdAnswers();
        held.afterDurable(() -> heard.add("early"));
        held.flushEntry();
        held.durable(1);
        held.afterDurable(() -> heard.add("repeated"));
        held.answerAfterOpenEntry();
        held.flushEntry();
        assertThat(heard).isEmpty();

        held.durable(2);

        assertThat(heard).containsExactly("early", "repeated");
    }
}
