package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.sim.KeyedBatches;
import io.cleave.core.sim.KeyedBatches.Row;
import io.cleave.core.sim.Seeds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A compacted topic goes through passes of every scope, and then loses its catalogue and the entries before that. */
class LostCatalogueSimulationTest {
    @Test
    void everyRecordWhoseBlockIsLeftStaysAndNoDeletedKeyComesBack() throws IOException {
        Seeds.runAll(
                1000, "mvn -pl core test -Dtest=LostCatalogueSimulationTest", (seed, trace) -> new Story(seed).play());
    }

    private static final class Story {
        private static final Map<TopicSetting, Long> COMPACTED = Map.of(TopicSetting.CLEANUP_POLICY, 1L);

        private final SplittableRandom random;
        private final LoneTopic lone = new LoneTopic(new KeyedBatches());
        private final Map<Integer, Row> latest = new HashMap<>();

        Story(long seed) {
            random = new SplittableRandom(seed);
            lone.log.raiseFormatLevel(FormatLevel.SIXTH);
            lone.limits = new RewriteLimits(60, 1, 100, random.nextInt(100, 400), 3, 1000, 1, 100, 1);
            configure(COMPACTED);
            // No batch begins at the offset of the one that can't be thinned.
            append(14);
        }

        void play() {
            int lastRewrite = 0;
            for (int rounds = random.nextInt(1, 7); rounds > 0; rounds--) {
                for (int batches = random.nextInt(1, 15); batches > 0; batches--) {
                    append(random.nextInt(1, 4));
                }
                lastRewrite = lone.entries.size();
                rewriteSomehow();
            }
            int end = lone.entries.size();
            int lostFrom = random.nextInt(random.nextBoolean() ? lastRewrite : 1, end);
            List<Row> before = rowsOf(blocks());
            List<Row> owed = rowsOf(blocks().stream()
                    .filter(block -> block.position().entry() < lostFrom)
                    .toList());
            LongStream.range(lostFrom, end)
                    .forEach(entry -> lone.unreadable.put(entry, new LostEntryException(LoneTopic.LOG, entry)));

            keepWhatIsLeft();

            // A block may have been replaced in an earlier rewrite that is lost too, and its keys deleted since.
            if (lostFrom >= lastRewrite) {
                assertThat(rowsOf(blocks())).containsAll(owed);
            }
            configure(COMPACTED);
            lone.rewrite(0, passDroppingTombstonesBefore(0));
            List<Row> after = rowsOf(blocks());
            assertThat(after).extracting(Row::key).doesNotHaveDuplicates();
            for (Row row : after) {
                Row last = Objects.requireNonNull(latest.get(row.key()));
                boolean lastIsLost = before.contains(last) && lone.writtenOff.contains(last.offset());
                if (!lastIsLost && !(row.isTombstone() && last.isTombstone())) {
                    assertThat(row).isEqualTo(last);
                }
            }
        }

        private void rewriteSomehow() {
            lone.scope = RewritePlan.Scope.values()[random.nextInt(2)];
            int cut = lone.scope == RewritePlan.Scope.TIDY ? random.nextInt(lone.entries.size() + 1) : 0;
            Archive before = lone.topic.keptView().archive();
            if (random.nextInt(4) == 0) {
                // As one that fails just before its publication.
                lone.rewrite(0, passDroppingTombstonesBefore(before.cleaned().to()), cut);
                lone.topic.keepWith(before);
            }
            lone.rewrite(
                    0,
                    passDroppingTombstonesBefore(
                            random.nextLong(before.cleaned().to() + 1)),
                    cut);
            lone.writeWhole();
            LongStream.range(0, cut).forEach(entry -> lone.unreadable.put(entry, new Expired(LoneTopic.LOG, entry)));
        }

        /** As its owner and then its operator do. */
        private void keepWhatIsLeft() {
            lone.scope = RewritePlan.Scope.TIDY;
            lone.writeWhole();
            lone.search();
            lone.rewrite(0, null);
            configure(Map.of());
            lone.rewrite(0, null);
        }

        private RewritePlan.Pass passDroppingTombstonesBefore(long offset) {
            return new RewritePlan.Pass(lone.topic.view().end(), offset, 0);
        }

        private void configure(Map<TopicSetting, Long> settings) {
            lone.topic.configure(new TopicSettings(lone.topic.settings().version() + 1, settings));
            lone.writeWhole();
        }

        private void append(int records) {
            long base = lone.topic.view().end();
            List<Row> rows = LongStream.range(base, base + records)
                    .mapToObj(offset -> new Row(offset, random.nextInt(60), random.nextInt(4) == 0, (int) offset, 5))
                    .toList();
            rows.forEach(row -> latest.put(row.key(), row));
            lone.append(KeyedBatches.encode(base, rows), records);
        }

        private List<Extent> blocks() {
            KeptView view = lone.topic.keptView();
            return view.archiveIn(lone)
                    .blocksFrom(List.of(Objects.requireNonNull(view.archive().root())), 0, Long.MAX_VALUE)
                    .join();
        }

        private List<Row> rowsOf(List<Extent> blocks) {
            return blocks.stream()
                    .flatMap(block -> lone.topic.keptView().archiveIn(lone).batchesOf(block, 0).join().stream())
                    .flatMap(batch -> KeyedBatches.rowsOf(batch).stream())
                    .toList();
        }
    }
}
