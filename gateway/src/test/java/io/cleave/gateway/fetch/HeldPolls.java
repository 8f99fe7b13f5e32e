package io.cleave.gateway.fetch;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.CheckTags;
import io.cleave.core.ring.Ring;
import io.cleave.gateway.produce.ModelOwners;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Keeps each owner's poll for the test to answer. Node 0 has the lower half of the ring, and node 1 the upper. */
final class HeldPolls implements Transport {
    record Poll(FetchRequestData request, Reply reply) {}

    private final Ring ring = new ModelOwners().transport(0).ring();
    private final Map<Integer, Poll> open = new HashMap<>();
    private final Set<Integer> hurried = new HashSet<>();

    boolean isOpen(int node) {
        return open.containsKey(node);
    }

    boolean isCheck(int node) {
        return CheckTags.isCheckOnly(
                Objects.requireNonNull(open.get(node)).request().unknownTaggedFields());
    }

    /** Whether another request waits behind its poll. */
    boolean isHurried(int node) {
        return hurried.contains(node);
    }

    Poll take(int node) {
        hurried.remove(node);
        return Objects.requireNonNull(open.remove(node), "no poll is open");
    }

    @Override
    public Ring ring() {
        return ring;
    }

    @Override
    public boolean isReady(int node) {
        return true;
    }

    @Override
    public boolean greet(int node) {
        return true;
    }

    @Override
    public void send(int node, ApiMessage request, long timeoutNanos, Reply reply) {
        if (request instanceof FetchRequestData fetch) {
            open.put(node, new Poll(fetch, reply));
        } else {
            hurried.add(node);
        }
    }

    @Override
    public boolean isSilent(int node) {
        return false;
    }

    @Override
    public Transport aside() {
        return this;
    }

    @Override
    public Transport toRelays() {
        return this;
    }

    @Override
    public void doubtRing() {}
}
