package io.cleave.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupLag;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.protocol.Directory;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class GroupLagMonitorTest {
    private static final long END = 10;

    @Test
    void onlyAnOffsetBeyondItsPartitionsEndIsCounted() {
        GroupBroker groups = oneGroupWith(Map.of(
                new OffsetKey("behind", 0), new CommittedOffset(END - 1, 0, ""),
                new OffsetKey("at-the-end", 0), new CommittedOffset(END, 0, ""),
                new OffsetKey("deleted", 0), new CommittedOffset(END, 0, ""),
                new OffsetKey("shortened", 0), new CommittedOffset(END + 1, 0, "")));
        GroupLagMonitor monitor = new GroupLagMonitor(
                groups,
                asked -> asked.stream()
                        .collect(Collectors.toMap(
                                ref -> ref, ref -> ref.topic().equals("deleted") ? Directory.Ends.NO_SUCH_TOPIC : END)),
                Runnable::run);
        Map<Metric, Double> values = new EnumMap<>(Metric.class);

        monitor.collect(new Samples() {
            @Override
            public void add(Metric metric, double value, Object... labels) {
                values.put(metric, value);
            }

            @Override
            public void add(Metric metric, LatencyTotal histogram) {}
        });

        assertThat(values).containsEntry(Metric.COMMITS_BEYOND_END, 1.0).containsEntry(Metric.GROUP_LAG_RECORDS, 1.0);
    }

    @Test
    void aGroupWithoutCommitsHasAnUnknownLag() {
        GroupLagMonitor monitor = new GroupLagMonitor(oneGroupWith(Map.of()), asked -> Map.of(), Runnable::run);

        assertThat(monitor.answer(new Directory.ListLags(1, 10)).orElseThrow().furthestBehind())
                .extracting(GroupLag::lag)
                .containsExactly(GroupLag.UNKNOWN);
    }

    private static GroupBroker oneGroupWith(Map<OffsetKey, CommittedOffset> offsets) {
        return new GroupBroker() {
            @Override
            public <R> void change(long ring, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer) {
                throw new UnsupportedOperationException();
            }

            @Override
            @SuppressWarnings("unchecked")
            public <R> void coordinate(long ring, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
                assertThat(request.isLoad()).isFalse();
                answer.accept((R) new GroupResponse.Fetched(GroupError.NONE, offsets));
            }

            @Override
            public void listGroups(Consumer<Optional<GroupList>> answer) {
                answer.accept(Optional.of(new GroupList(
                        List.of(new GroupResponse.Summary("readers", GroupState.EMPTY, "", 0, false)), List.of())));
            }
        };
    }
}
