package io.cleave.gateway.group;

import io.cleave.common.RangeTags;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Gathers a list from every node. Each node says for which hashes it speaks, and the rest are asked for again.
 *
 * @param <E> an entry of the list
 */
abstract class WholeRingCall<E> implements Call<HashRange> {
    /** An entry takes about so many times its bytes once it is parsed. */
    private static final int GROWTH = 4;

    /** @param served none if the node has refused */
    record Page<E>(List<E> entries, List<HashRange> served) {}

    private final RawMessage question;
    private final IntConsumer keep;
    private final List<HashRange> ranges;
    private final Map<String, E> entries = new TreeMap<>();
    private boolean whole;

    /**
     * @param asked has no tags
     * @param keep is told the bytes of each node's answer, and throws if there is no memory for them
     */
    WholeRingCall(ApiMessage asked, short version, Ring ring, IntConsumer keep) {
        this.keep = keep;
        asked.unknownTaggedFields().add(RangeTags.of(List.of()));
        question = RawMessage.of(asked, version);
        ranges = ring.routes().stream().map(Route::range).toList();
        whole = ring.version() > 0;
    }

    abstract Page<E> parse(RawMessage response);

    abstract String idOf(E entry);

    abstract long hashOfId(String id);

    /** @param list empty unless it is whole */
    abstract void answer(Optional<List<E>> list);

    @Override
    public List<HashRange> items() {
        return ranges;
    }

    @Override
    public OptionalLong hashOf(HashRange range) {
        return OptionalLong.of(range.first());
    }

    @Override
    public RetryPolicy policy() {
        return GroupRouter.PROMPT;
    }

    @Override
    public ApiMessage request(List<HashRange> asked) {
        return question;
    }

    @Override
    public List<HashRange> answered(List<HashRange> asked, ApiMessage response) {
        keep.accept(GROWTH * ((RawMessage) response).body().remaining());
        Page<E> page = parse((RawMessage) response);
        List<HashRange> served = page.served().stream()
                .sorted(Comparator.comparingLong(HashRange::first))
                .toList();
        for (E entry : page.entries()) {
            long hash = hashOfId(idOf(entry));
            int place = HashRange.floorIndex(served, range -> range, hash);
            if (place >= 0 && served.get(place).contains(hash)) {
                entries.put(idOf(entry), entry);
            }
        }
        List<HashRange> left = asked;
        for (HashRange covered : served) {
            left = left.stream()
                    .flatMap(range -> range.without(covered).stream())
                    .toList();
        }
        return left;
    }

    @Override
    public void failed(List<HashRange> asked, boolean inDoubt) {
        whole = false;
    }

    @Override
    public void finish() {
        answer(whole ? Optional.of(List.copyOf(entries.values())) : Optional.empty());
    }
}
