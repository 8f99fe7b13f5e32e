package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Gaps;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a rewrite does about records that it can't read. Until the first rewrite, each offset is also its entry. */
class LostRecordsTest {
    private static final int RECORDS = 40;
    private static final long AFTER_A_RESTORE = 1;

    private final LoneTopic lone = new LoneTopic();

    LostRecordsTest() {
        lone.append(RECORDS);
    }

    @Test
    void aFailedReadChangesNothingEvenAfterARestore() {
        lone.unreadable.put(20L, new IllegalStateException("too few bookies"));

        assertThatThrownBy(() -> lone.rewrite(AFTER_A_RESTORE, null)).hasMessageContaining("too few bookies");

        assertThat(lone.topic.archive()).isEqualTo(Archive.empty(0));
    }

    @Test
    void anExpiredEntryStopsARewriteAndIsNoReasonForAReaderToSkip() {
        lone.unreadable.put(20L, new Expired(LoneTopic.LOG, 20));

        assertThatThrownBy(() -> lone.rewrite(0, null)).hasCauseInstanceOf(Expired.class);

        assertThat(lone.topic.view().start(lone).join()).isZero();
        assertThatThrownBy(() -> lone.topic.view().read(lone, 20, 1).join()).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void afterARestoreOnlyWhatHasGoneIsWrittenOffAndReadersReachTheEnd() {
        // The entry 31 also has the index node of the offsets from 16 on.
        List.of(3L, 31L, 39L).forEach(entry -> lone.unreadable.put(entry, new Expired(LoneTopic.LOG, entry)));

        lone.rewrite(AFTER_A_RESTORE, null);

        List<Integer> left = IntStream.range(0, RECORDS - 1)
                .filter(offset -> offset != 3 && offset / 16 != 1)
                .boxed()
                .toList();
        assertThat(LoneTopic.read(lone.topic.view(), lone)).isEqualTo(left);
        assertThat(lone.writtenOff).hasSize(RECORDS - left.size());
    }

    @Test
    void aLostBlockCostsOnlyItsOwnRecords() {
        lone.rewrite(0, null);
        expireWhatWasAppended();
        lone.unreadable.put(RECORDS + 1L, new LostEntryException(LoneTopic.LOG, RECORDS + 1));

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).containsExactly(2L, 3L);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS - 2).doesNotContain(2, 3);
    }

    @Test
    void whatWasReclaimedAfterABackupIsWrittenOffThoughTheTopicHasBeenSecuredAgain() {
        lone.rewrite(0, null);
        expireWhatWasAppended();
        lone.unreadable.put(RECORDS + 1L, new ReclaimedEntryException(LoneTopic.LOG, RECORDS + 1, List.of(1)));

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).containsExactly(2L, 3L);
    }

    @Test
    void aLostIndexNodeThatTheCutGoesThroughCostsOnlyItsOwnRecords() {
        lone.unreadable.put(31L, new ReclaimedEntryException(LoneTopic.LOG, 31, List.of(1)));

        lone.rewrite(AFTER_A_RESTORE, null, 20);

        assertThat(lone.writtenOff)
                .containsExactlyElementsOf(
                        IntStream.range(16, 32).asLongStream().boxed().toList());
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS - 16);
    }

    @Test
    void aCompactedTopicGoesOnOnlyOnceAllUpToTheLossHasBeenDeleted() {
        lone.topic.configure(new TopicSettings(1, Map.of(TopicSetting.CLEANUP_POLICY, 1L)));
        lone.unreadable.put(20L, new LostEntryException(LoneTopic.LOG, 20));

        assertThatThrownBy(() -> lone.rewrite(AFTER_A_RESTORE, null)).hasMessageContaining("offsets 20 to 20");
        lone.topic.deleteBefore(21);
        lone.rewrite(AFTER_A_RESTORE, null);

        assertThat(LoneTopic.read(lone.topic.view(), lone))
                .isEqualTo(IntStream.range(21, RECORDS).boxed().toList());
    }

    @Test
    void aLostBlockCostsNothingWhileItsBatchesAreStillWhereTheyWereAppended() {
        lone.rewrite(0, null);
        lose(RECORDS + 1);

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).isEmpty();
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS);
    }

    @Test
    void aSearchFindsTheBlocksOfLostDirectoriesAndOfALostCatalogue() {
        lone.rewrite(0, null);
        expireWhatWasAppended();
        lose(RECORDS + 1);
        lose(RECORDS + 2);
        lose(lone.entries.size() - 1);
        lone.search();

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).containsExactly(2L, 3L);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS - 2);
    }

    @Test
    void aSearchTakesNoBatchThatMayBeOfAnEarlierLife() {
        lose(31);
        lone.search();

        assertThat(lone.remainsOf(lone.topic.hash(), 77).join().indexed()).isEmpty();
    }

    @Test
    void aSearchTakesTheBatchesThatFollowAnyToWhichALaterCopyLeads() {
        lone.writeWhole();
        lose(31);
        lone.search();

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).containsExactly(31L);
    }

    @Test
    void aSearchFindsBatchesToWhichOnlyALostNodeLed() {
        lone.writeWhole();
        lose(15);
        lone.search();

        lone.rewrite(0, null);

        assertThat(lone.writtenOff).allMatch(offset -> offset <= 15);
        KnownBug.stillShows(
                "batches-of-no-known-life", () -> assertThat(lone.writtenOff).containsExactly(15L));
    }

    @Test
    void aCompactedTopicsOperatorIsToldOfItsLastLoss() {
        lone.topic.configure(new TopicSettings(1, Map.of(TopicSetting.CLEANUP_POLICY, 1L)));
        List.of(4, 5, 35).forEach(this::lose);

        assertThatThrownBy(() -> lone.rewrite(0, null)).hasMessageContainingAll("offsets 4 to 35", "before 36");
    }

    @Test
    void aCompactedTopicLeavesTheCutWithAGapThatStopsReadersUntilItsOperatorDecides() {
        lone.log.raiseFormatLevel(FormatLevel.SIXTH);
        lone.topic.configure(new TopicSettings(1, Map.of(TopicSetting.CLEANUP_POLICY, 1L)));
        List.of(20, 39).forEach(this::lose);
        for (int round = 0; round < 2; round++) {
            int cut = lone.entries.size();
            lone.rewrite(0, null);
            LongStream.range(0, cut).forEach(entry -> lone.unreadable.put(entry, new Expired(LoneTopic.LOG, entry)));
            assertThat(lone.topic.keptView().archive().reachesBelow(logId -> cut))
                    .isFalse();
        }

        Archive archive = lone.topic.keptView().archive();
        ByteWriter stored = new ByteWriter(0);
        archive.writeTo(stored);
        assertThat(Archive.read(new ByteReader(stored.toBytes()))).isEqualTo(archive);
        assertThat(archive.gaps().describeFrom(0)).contains("offsets 20 to 39");
        assertThat(lone.topic.view().read(lone, 0, 1000).join()).hasSize(20);
        assertThatThrownBy(() -> lone.topic.view().read(lone, 20, 1000).join())
                .hasCauseInstanceOf(LostEntryException.class);
        assertThat(lone.topic.view().read(lone, 21, 1000).join()).hasSize(18);
        assertThat(lone.writtenOff).isEmpty();

        lone.topic.configure(new TopicSettings(2, Map.of()));
        lone.rewrite(0, null, 0);
        assertThat(lone.writtenOff).containsExactly(20L, 39L);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS - 2);
        assertThat(lone.topic.keptView().archive().gaps()).isEqualTo(Gaps.NONE);
    }

    @Test
    void aRewriteThatFailsHalfWayLeavesALostPartOfTheCatalogueToTheNext() {
        lone.rewrite(0, null);
        KeptView view = lone.topic.keptView();
        List<Extent> parts = view.archiveIn(lone)
                .partsOf(Objects.requireNonNull(view.archive().root()))
                .join();
        lose(parts.get(parts.size() - 1).position().entry());
        lone.unreadable.put(RECORDS - 1L, new IllegalStateException("too few bookies"));
        assertThatThrownBy(() -> lone.rewrite(0, null)).hasMessageContaining("too few bookies");

        lone.unreadable.remove(RECORDS - 1L);
        lone.rewrite(0, null);

        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(RECORDS);
    }

    private void lose(long entry) {
        lone.unreadable.put(entry, new LostEntryException(LoneTopic.LOG, entry));
    }

    private void expireWhatWasAppended() {
        LongStream.range(0, RECORDS).forEach(entry -> lone.unreadable.put(entry, new Expired(LoneTopic.LOG, entry)));
    }
}
