package io.cleave.core.node.serve;

import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Revokes a member's standing promises, before an order would break them. Nothing is stored: the member changes only afterwards, so a
 * next owner begins again when the order is repeated.
 */
final class PromiseRevoker {
    /** The order is then refused, and its sender repeats it. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int MAX_MEMBERS = 1 << 15;
    private static final int MAX_ORDERS_PER_MEMBER = 8;

    /** Enough for any sender to repeat its order. */
    private static final long KEPT_NANOS = Duration.ofSeconds(30).toNanos();

    private record Order(long untilNanos, Consumer<Boolean> resume) {}

    /** While a member has one, none of its new promises stands. */
    private static final class Revocation {
        /** Of the member's range. Under another, a different owner may have promised meanwhile. */
        final long epoch;

        final List<Order> orders = new ArrayList<>(1);
        int unanswered;
        long wantedAtNanos;

        Revocation(long epoch) {
            this.epoch = epoch;
        }
    }

    private final Recalls recalls;
    private final Map<Long, Revocation> revocations = new LinkedHashMap<>();

    /** Those that have orders. */
    private final Set<Revocation> awaited = new LinkedHashSet<>();

    PromiseRevoker(Recalls recalls) {
        this.recalls = recalls;
    }

    boolean isRevoking(long hash) {
        return !revocations.isEmpty() && revocations.containsKey(hash);
    }

    /** Whether no promise of the member stands. If it says so, the order must be carried out at once, since the next promise may. */
    boolean takeIfRevoked(Topic member, long epoch) {
        Revocation revocation = revocations.get(member.hash());
        if (revocation != null && revocation.epoch == epoch && revocation.unanswered == 0) {
            revocations.remove(member.hash());
            return true;
        }
        return CarrierMarks.carriersOf(member).isEmpty();
    }

    boolean hasRoomFor(Topic member) {
        Revocation revocation = revocations.get(member.hash());
        return revocation == null ? revocations.size() < MAX_MEMBERS : revocation.orders.size() < MAX_ORDERS_PER_MEMBER;
    }

    /** @param resume is told in a later {@link #step} whether the order is worth another try */
    void revoke(Topic member, long epoch, long nowNanos, Consumer<Boolean> resume) {
        long hash = member.hash();
        Revocation known = revocations.remove(hash);
        Revocation revocation = known != null && known.epoch == epoch ? known : begin(member, epoch);
        revocations.put(hash, revocation);
        revocation.wantedAtNanos = nowNanos;
        revocation.orders.add(new Order(nowNanos + PATIENCE_NANOS, resume));
        awaited.add(revocation);
    }

    /** Heartbeats wake the node often enough for the timeouts. */
    void step(long nowNanos) {
        if (revocations.isEmpty() && awaited.isEmpty()) {
            return;
        }
        for (Revocation revocation : List.copyOf(awaited)) {
            boolean isDone = revocation.unanswered == 0;
            if (isDone || revocation.orders.get(0).untilNanos <= nowNanos) {
                resume(revocation, isDone);
            }
        }
        var oldest = revocations.values().iterator();
        while (oldest.hasNext() && nowNanos - oldest.next().wantedAtNanos > KEPT_NANOS) {
            oldest.remove();
        }
    }

    void abandon() {
        List.copyOf(awaited).forEach(revocation -> resume(revocation, false));
    }

    private Revocation begin(Topic member, long epoch) {
        long hash = member.hash();
        Revocation revocation = new Revocation(epoch);
        List<Long> carriers = CarrierMarks.carriersOf(member);
        revocation.unanswered = carriers.size();
        carriers.forEach(carrier -> recalls.revoke(
                carrier, member.name(), () -> revocations.get(hash) == revocation, () -> revocation.unanswered--));
        return revocation;
    }

    private void resume(Revocation revocation, boolean isDone) {
        awaited.remove(revocation);
        List<Order> orders = List.copyOf(revocation.orders);
        revocation.orders.clear();
        orders.forEach(order -> order.resume.accept(isDone));
    }
}
