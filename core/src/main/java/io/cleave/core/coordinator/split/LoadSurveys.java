package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.protocol.Control.Survey;
import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Asks owners how their partitions' load is spread, for as long as a request wants to know. */
public final class LoadSurveys {
    private static final long ASK_AGAIN_MS = 200;

    /** An owner that takes longer to answer is the kind that most needs relief, so a busy partition is then planned without it. */
    private static final long PATIENCE_MS = 150;

    private static final double BUSY_LOAD = 10_000;

    /** Hashes spread many topics' load evenly, unless one has more than this share of it. */
    private static final double MOST_IN_ONE_TOPIC = 0.15;

    private static final int MANY_TOPICS = 1000;

    private static final class Question {
        final long id;
        final long openedAt;
        long askedAt = -ASK_AGAIN_MS;

        @Nullable
        Surveyed answer;

        Question(long id, long openedAt) {
            this.id = id;
            this.openedAt = openedAt;
        }
    }

    private final TermClock time;
    private final Network network;
    private final RandomGenerator random;
    private final Map<HashRange, Question> questions = new HashMap<>();

    public LoadSurveys(TermClock time, Network network, RandomGenerator random) {
        this.time = time;
        this.network = network;
        this.random = random;
    }

    /** The answer if it has come. Otherwise it asks, or asks again. */
    public Optional<Surveyed> of(Partition partition, TableIndex index) {
        Question question =
                questions.computeIfAbsent(partition.range(), range -> new Question(random.nextLong(), time.now()));
        Table table = index.table();
        if (question.answer == null
                && time.since(question.askedAt) >= ASK_AGAIN_MS
                && table.isLive(partition.owner())) {
            question.askedAt = time.now();
            network.send(
                    index.memberOf(partition.owner()).info().peer(),
                    new Survey(table.leader().fence(), question.id, partition.range()));
        }
        return Optional.ofNullable(question.answer);
    }

    /**
     * In place of an answer that is overdue: the partition's last report, as if that were spread evenly over its hashes.
     *
     * @param isCut whether it matters where the load lies
     */
    public Optional<Surveyed> guess(Partition partition, PartitionLoad report, boolean isCut) {
        Question question = questions.get(partition.range());
        double load = report.load().total();
        boolean isEven = report.topics() >= MANY_TOPICS && report.busiest().total() <= MOST_IN_ONE_TOPIC * load;
        if (question == null || time.since(question.openedAt) < PATIENCE_MS || load < BUSY_LOAD || (isCut && !isEven)) {
            return Optional.empty();
        }
        var whole = new Control.Slice(partition.range(), report.topics() - report.groups(), report.load());
        return Optional.of(new Surveyed(question.id, List.of(whole), List.of()));
    }

    public void answered(Surveyed answer) {
        questions.forEach((range, question) -> {
            if (question.id == answer.id() && covers(answer.slices(), range)) {
                question.answer = answer;
            }
        });
    }

    public void forgetAllBut(Set<HashRange> wanted) {
        questions.keySet().retainAll(wanted);
    }

    private static boolean covers(List<Control.Slice> slices, HashRange range) {
        long next = range.first();
        for (Control.Slice slice : slices) {
            if (slice.range().first() != next) {
                return false;
            }
            next = slice.range().last() + 1;
        }
        return !slices.isEmpty() && next - 1 == range.last();
    }
}
