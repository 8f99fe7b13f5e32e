package io.cleave.server.log.builtin.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.builtin.read.OrderQueue.Trip;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.RecordOrder;
import org.junit.jupiter.api.Test;

class OrderQueueTest {
    private static final long SECOND = 1_000_000_000;

    private long now;
    private final OrderQueue orders = new OrderQueue(() -> now);

    @Test
    void largeOrdersWaitForTheWindowAndOneThatIsCalledOffIsNeverSent() {
        Trip first = add(8 << 20);
        add(1 << 20).callOff();
        Trip last = add(1 << 20);
        assertThat(orders.takeUnsent()).isSameAs(first);
        Trip small = add(100);
        assertThat(orders.takeUnsent()).isSameAs(small);
        assertThat(orders.takeUnsent()).isNull();

        deliverAfter(2 * SECOND, first);
        assertThat(last.isOnlyWaiting(SECOND)).isTrue();
        orders.ended(first);

        assertThat(orders.takeUnsent()).isSameAs(last);
        assertThat(orders.orderBytes()).isLessThan(OrderQueue.FIRST_ORDER_BYTES);
        now += 2 * SECOND;
        assertThat(last.isOnlyWaiting(SECOND)).isFalse();
    }

    @Test
    void answersFromABookiesCacheDoNotHideThatItsDiskHangs() {
        Trip hung = add(8 << 20);
        Trip behind = add(1 << 20);
        assertThat(orders.takeUnsent()).isSameAs(hung);
        now += 2 * SECOND;
        Trip cached = add(100);
        assertThat(orders.takeUnsent()).isSameAs(cached);

        deliverAfter(1, cached);

        assertThat(hung.isOnlyWaiting(SECOND)).isFalse();
        assertThat(behind.isOnlyWaiting(SECOND)).isFalse();
    }

    private void deliverAfter(long nanos, Trip trip) {
        now += nanos;
        orders.heard();
        assertThat(orders.answering(trip.number)).isSameAs(trip);
    }

    private Trip add(int bytes) {
        RecordOrder order = new RecordOrder(new long[1], new long[] {EntryIds.record(0, 0)}, 1, bytes);
        Trip trip = orders.new Trip(order, RecordOrder.Delivery.NOBODY);
        assertThat(orders.add(trip)).isTrue();
        return trip;
    }
}
