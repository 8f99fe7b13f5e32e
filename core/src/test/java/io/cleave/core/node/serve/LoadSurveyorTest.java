package io.cleave.core.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.load.Load;
import io.cleave.core.log.ListWriter;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSurveyorTest {
    private static final long MILLI = 1_000_000;

    private final LoadSurveyor askedAt100 = new LoadSurveyor(
            new Address("asker", 1),
            new Control.Survey(0, 0, HashRange.ALL),
            new OwnerState(new Incarnation(0, 1), ListWriter.log(1, new ArrayList<>())),
            Load.NONE,
            100 * MILLI);

    @ParameterizedTest
    @CsvSource({"0, 100, 1", "102, 102, 1", "102, 105, 4", "102, 900, 8"})
    void onlyALateStepDoesMoreAndNeverAllAtOnce(long dueAtMillis, long nowMillis, int stretches) {
        assertThat(askedAt100.stretchesAt(nowMillis * MILLI, dueAtMillis * MILLI))
                .isEqualTo(stretches);
    }

    @ParameterizedTest
    @CsvSource({"10, 0", "3000, 0", "300000, 0", "300000, 40"})
    void howeverManyTopicsThereAreAndHoweverDenselyTheyLieItTakesAFewSteps(int count, int shift) {
        OwnerState state = new OwnerState(new Incarnation(0, 1), ListWriter.log(1, new ArrayList<>()));
        long[] hashes =
                new Random(1).longs(count).map(hash -> hash >> shift).distinct().toArray();
        for (long hash : hashes) {
            state.topics.put(Topic.created(new PartitionRef("t", 0, hash, 1)), 1);
        }
        state.topics.put(Topic.created(new PartitionRef("t", 0, hashes[1], 1)).tombstone(), 2);
        state.sample.add(hashes[0], Load.ofAppends(5000), 1);

        List<Message> sent = new ArrayList<>();
        LoadSurveyor surveyor = new LoadSurveyor(
                new Address("asker", 1), new Control.Survey(0, 0, HashRange.ALL), state, Load.ofAppends(1000), 0);
        int steps = 1;
        while (!surveyor.step(1024, (to, message) -> sent.add(message))) {
            steps++;
        }

        assertThat(steps).isLessThan(8);
        List<Control.Slice> slices = ((Control.Surveyed) sent.get(0)).slices();
        HashRange.checkCoverage(slices, Control.Slice::range);
        assertThat(slices.stream().mapToLong(Control.Slice::topics).sum()).isEqualTo(hashes.length - 1);
        assertThat(slices).allMatch(slice -> slice.topics() <= 1 + count / 512);
        assertThat(slices)
                .filteredOn(slice -> slice.load().total() > 0)
                .singleElement()
                .matches(slice -> slice.topics() == 1 && slice.range().last() == hashes[0]);
    }
}
