package io.cleave.core.topic;

import io.cleave.core.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the states of a topic's producers. It knows none of their rules, which are in {@link TopicProducers}. */
sealed interface Producers permits FewProducers, ProducerCrowd {
    /** A writer or two, and their restarts. The number of topics bounds what these take. */
    int FEW = 4;

    Producers NONE = new FewProducers(new ProducerState[0]);

    /** @param states in the order of their ids */
    static Producers of(List<ProducerState> states) {
        return states.size() > FEW ? ProducerCrowd.of(states) : new FewProducers(states.toArray(ProducerState[]::new));
    }

    int size();

    /** A change to the result counts only once it has been given to {@link #with}. */
    @Nullable
    ProducerState find(long id);

    /** Adds or replaces one. Only the result may be used afterwards. */
    Producers with(ProducerState state);

    /** In the order of their ids. */
    List<ProducerState> all();

    /** No producer's last write is dated earlier, in seconds. */
    long earliestWrite();

    /** Nor later. */
    long latestWrite();

    /** An estimate, for a topic that is held as an object or as bytes. */
    int heapBytes(boolean isPacked);

    /** One after another, as every format level can store them. */
    default void writeEach(ByteWriter out, int formatLevel) {
        out.varint(size());
        all().forEach(each -> each.writeTo(out, formatLevel));
    }
}
