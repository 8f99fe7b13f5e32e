package io.cleave.core.node.carry;

import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Topic;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The members that have promised to take any part up to some size, until they revoke that. They needn't be asked about each batch. Nothing
 * here is stored or handed over, and forgetting a promise only costs a question.
 */
final class StandingPromises {
    private static final long MOST_BYTES = 24 << 20;

    /** Besides the name's characters. */
    private static final int BYTES_PER_MEMBER = 140;

    /** The promises to one stream of one carrier's partition, during one tenure. */
    final class Held {
        private final Topic carrier;
        private final long stream;

        /** By name, since two names can have one hash. The least recently used comes first. */
        private final Map<String, Integer> largestParts = new LinkedHashMap<>(16, 0.75f, true);

        private long revocations;

        private Held(Topic carrier, long stream) {
            this.carrier = carrier;
            this.stream = stream;
        }

        boolean cover(KeyedParts.Part part) {
            return part.batch().length
                    <= largestParts.getOrDefault(part.member().topic(), -1);
        }

        /** For a question that is being sent. Its answer may be overtaken by a revocation. */
        long revocations() {
            return revocations;
        }

        void add(String member, int largestPart, long revocationsWhenAsked) {
            // Only by the stream could the member find this partition, to revoke its promise.
            if (revocations != revocationsWhenAsked
                    || byHash.get(carrier.hash()) != this
                    || !CarrierMarks.namesItsPartition(stream, carrier.ref())) {
                return;
            }
            if (largestParts.put(member, largestPart) == null) {
                bytes += bytesOf(member);
                makeRoom();
            }
        }

        private void revokeAll() {
            revocations++;
            forgetOldest(largestParts.size());
        }

        private void revoke(String member) {
            revocations++;
            if (largestParts.remove(member) != null) {
                bytes -= bytesOf(member);
            }
        }

        private void forgetOldest(int count) {
            Iterator<String> oldest = largestParts.keySet().iterator();
            for (int i = 0; i < count; i++) {
                bytes -= bytesOf(oldest.next());
                oldest.remove();
            }
        }
    }

    private final Map<Long, Held> byHash = new LinkedHashMap<>();
    private long bytes;

    /** For a partition that is served here. One that has left and come back is another object. */
    Held of(Topic carrier, long stream) {
        Held held = byHash.get(carrier.hash());
        if (held == null || held.carrier != carrier || held.stream != stream) {
            if (held != null) {
                held.revokeAll();
            }
            held = new Held(carrier, stream);
            byHash.put(carrier.hash(), held);
        }
        return held;
    }

    void revoke(long carrierHash, String member) {
        Held held = byHash.get(carrierHash);
        if (held != null) {
            held.revoke(member);
        }
    }

    void revokeAll(long carrierHash) {
        Held held = byHash.get(carrierHash);
        if (held != null) {
            held.revokeAll();
        }
    }

    /** Frees the memory of the partitions that have left, or been deleted. */
    void forgetDeparted(OwnerState state) {
        for (var each = byHash.values().iterator(); each.hasNext(); ) {
            Held held = each.next();
            if (state.served(held.carrier.hash()) != held.carrier) {
                held.revokeAll();
                each.remove();
            }
        }
    }

    private void makeRoom() {
        if (bytes > MOST_BYTES) {
            Held largest = Collections.max(byHash.values(), Comparator.comparingInt(held -> held.largestParts.size()));
            largest.forgetOldest(Math.min(largest.largestParts.size(), 64));
        }
    }

    private static int bytesOf(String member) {
        return BYTES_PER_MEMBER + member.length();
    }
}
