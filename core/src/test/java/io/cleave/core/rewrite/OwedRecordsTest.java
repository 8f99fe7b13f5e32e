package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.OwedRecords;
import io.cleave.core.topic.Reading;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a delivery is told of records that have moved or gone. Until the first rewrite, each offset is also its entry. */
class OwedRecordsTest {
    private static final int RECORDS = 10;

    private final LoneTopic lone = new LoneTopic();

    OwedRecordsTest() {
        lone.append(RECORDS);
    }

    @Test
    void aLostBatchCostsOnlyItself() {
        lose(4);

        assertThat(findings()).isEqualTo("RRRRLRRRRR");
    }

    @Test
    void aRewriteHidesNoLossNotEvenOfTheLastBatch() {
        lose(4);
        lose(9);
        lone.rewrite(0, null);
        expireTheLog();

        assertThat(findings()).isEqualTo("RRRRLRRRRL");
    }

    @Test
    void aLostBlockCostsOnlyItsOwnRecords() {
        lone.rewrite(0, null);
        IntStream.range(0, RECORDS).forEach(this::lose);
        lose(RECORDS + 1);

        assertThat(findings()).isEqualTo("RRLLRRRRRR");
    }

    @Test
    void anyOtherFailureSaysNothing() {
        lone.unreadable.put(0L, new IllegalStateException("too few bookies"));

        assertThat(readAt(0)).returns(Reading.Kind.TRY_AGAIN, Reading::kind).returns(0L, Reading::end);
    }

    @Test
    void deletedRecordsAreKeptUntilTheyAreDeliveredAndNoLonger() {
        lone.topic.moveCursor(new CarrierCursor(1, 0, 0));
        lone.topic.deleteBefore(RECORDS);
        lone.rewrite(0, null);
        expireTheLog();

        assertThat(findings()).isEqualTo("RRRRRRRRRR");
        assertThat(lone.topic.view().start(lone).join()).isEqualTo(RECORDS);

        lone.topic.moveCursor(new CarrierCursor(1, 0, RECORDS));
        assertThat(lone.topic.keptBytes()).isZero();
    }

    @Test
    void onlyRecordsThatAreOlderThanTheFeedComeFromWhatCompactionHasLeft() {
        lone.rewrite(0, null);
        Archive archive = lone.topic.keptView().archive();
        lone.topic.keepWith(new Archive(
                0, RECORDS, RECORDS, Cleaned.NOTHING.unfinished(RECORDS, 0), archive.root(), archive.needs()));
        OwedRecords owed = new OwedRecords(lone.topic, 3, false);

        Reading old = owed.read(lone, lone.format(), 0, 1 << 20).join();

        assertThat(old).returns(Reading.Kind.COMPACTED, Reading::kind).returns(3L, Reading::end);
        assertThat(old.batches()).hasSize(3);
        assertThat(owed.read(lone, lone.format(), 3, 1 << 20).join().kind()).isEqualTo(Reading.Kind.RECORDS);
    }

    private void lose(long entry) {
        lone.unreadable.put(entry, new LostEntryException(LoneTopic.LOG, entry));
    }

    private void expireTheLog() {
        LongStream.range(0, RECORDS)
                .forEach(entry -> lone.unreadable.putIfAbsent(entry, new Expired(LoneTopic.LOG, entry)));
    }

    private Reading readAt(long offset) {
        return new OwedRecords(lone.topic, 0, true)
                .read(lone, lone.format(), offset, 1 << 20)
                .join();
    }

    /** The first letter of each offset's kind. */
    private String findings() {
        StringBuilder letters = new StringBuilder();
        while (letters.length() < RECORDS) {
            Reading found = readAt(letters.length());
            int offsets = (int) found.end() - letters.length();
            assertThat(found.failure()).isNull();
            assertThat(found.batches()).hasSize(found.kind() == Reading.Kind.RECORDS ? offsets : 0);
            letters.append(found.kind().name().substring(0, 1).repeat(offsets));
        }
        return letters.toString();
    }
}
