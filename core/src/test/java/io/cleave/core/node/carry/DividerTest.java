package io.cleave.core.node.carry;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each batch has a megabyte of parts, and nothing is delivered unless a test says so. */
class DividerTest {
    private static final KeyedParts PARTS =
            new KeyedParts(Outcome.OK, List.of(new KeyedParts.Part(PartitionRef.named("m"), 1, 0, new byte[1 << 20])));

    private final Map<String, Long> held = new HashMap<>();
    private final Divider divider = new Divider(Runnable::run, Runnable::run, arrival -> {
        held.merge(arrival.carrier, PARTS.heapBytes(), Long::sum);
        return PARTS;
    });

    @Test
    void carriersThatDeliverNothingLeaveMemoryForAnotherAndGoOnInOrder() {
        List<Arrival> stuck = arrive("stuck0.", 40);
        for (int i = 1; i < 10; i++) {
            arrive("stuck" + i + ".", 40);
        }
        assertThat(stuck.subList(0, 24)).allMatch(DividerTest::isDivided);
        assertThat(stuck.subList(24, 40)).noneMatch(DividerTest::isDivided);

        assertThat(arrive("other.", 1)).allMatch(DividerTest::isDivided);

        held.clear();
        for (int i = 0; i < 400; i++) {
            divider.step(Map.of());
        }
        assertThat(stuck).allMatch(DividerTest::isDivided);
    }

    @Test
    void anyNumberOfThemTakesTwiceTheMemoryAtMost() {
        for (int i = 0; i < 100; i++) {
            arrive("stuck" + i + ".", 5);
        }

        assertThat(held.values().stream().mapToLong(Long::longValue).sum())
                .isLessThan(2 * Divider.MAX_HEAP_BYTES + PARTS.heapBytes());
    }

    private static boolean isDivided(Arrival arrival) {
        return arrival.parts != null;
    }

    private List<Arrival> arrive(String carrier, int count) {
        Append append = new Append(carrier, 0, Append.NO_PRODUCER, 0, 0, 1, 0, ByteBuffer.allocate(1));
        List<Arrival> arrivals = Stream.generate(() -> new Arrival(carrier, append, 0, answer -> {}))
                .limit(count)
                .toList();
        arrivals.forEach(divider::add);
        arrivals.forEach(each -> divider.step(Map.copyOf(held)));
        return arrivals;
    }
}
