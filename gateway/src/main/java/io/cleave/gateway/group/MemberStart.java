package io.cleave.gateway.group;

import io.cleave.core.Clock;
import io.cleave.core.group.Beginnings;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.server.kafka.memory.MemoryPool;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One group's part of a connection's {@link StartingPoints}. It stores what {@link Beginnings} concludes, in the member's name. */
final class MemberStart {
    private static final int BYTES_PER_PARTITION = 192;

    /** A member that hasn't begun by then has gone elsewhere. */
    private static final Duration KEPT = Duration.ofMinutes(5);

    private final MemoryPool memory;
    private final Clock clock;
    private final Forwarder forwarder;
    private Beginnings beginnings = new Beginnings();
    private long heldBytes;
    private long notedAtNanos;

    /** Null until the connection has carried a member's request. Sarama may have synced at a former home. */
    private @Nullable Membership member;

    private boolean isStoring;

    /** After a refusal only the member's next request leads to another try, so that fetches don't each cost one. */
    private boolean wasRefused;

    MemberStart(MemoryPool memory, Clock clock, Forwarder forwarder) {
        this.memory = memory;
        this.clock = clock;
        this.forwarder = forwarder;
    }

    Beginnings beginnings() {
        forgetIfOver();
        return beginnings;
    }

    boolean hasMember() {
        return member != null;
    }

    void recognise(Membership sender) {
        member = sender;
        wasRefused = false;
    }

    void beginSession() {
        beginnings = beginnings.next();
        forgetIfOver();
    }

    /** Joins share the memory, and mustn't be refused for this. */
    void expect(OffsetKey key) {
        int bytes =
                beginnings().awaits(key) ? 0 : BYTES_PER_PARTITION + key.topic().length();
        if (bytes == 0 || (memory.isMostlyFree() && memory.tryTake(bytes))) {
            heldBytes += bytes;
            beginnings.toldNoOffset(key);
            notedAtNanos = clock.nanos();
        }
    }

    void storeWhatIsDueUnlessTried() {
        if (!isStoring && !wasRefused) {
            store(beginnings().dueAtOnce(), () -> {});
        }
    }

    void store(Map<OffsetKey, CommittedOffset> points, Runnable then) {
        if (member == null || points.isEmpty()) {
            then.run();
            return;
        }
        Beginnings ofSession = beginnings;
        isStoring = true;
        member.storeStartingPoints(forwarder, points, isStored -> {
            isStoring = false;
            wasRefused = !isStored;
            if (isStored) {
                points.forEach(ofSession::stored);
                forgetIfOver();
            }
            then.run();
        });
    }

    void forget() {
        memory.giveBack(heldBytes);
        heldBytes = 0;
        beginnings.clear();
    }

    private void forgetIfOver() {
        if (heldBytes > 0 && (beginnings.isEmpty() || clock.nanos() - notedAtNanos > KEPT.toNanos())) {
            forget();
        }
    }
}
