package io.cleave.core.node.serve;

import io.cleave.core.node.state.LocalPartition;
import java.util.List;

/** A request, and its place among those that wait. */
final class HeldRequest {
    final ClientRequest<?, ?> request;

    /** It rises with each request that enters. */
    final long number;

    final long enteredAtNanos;

    /** The partitions in whose {@link PartitionLines} it stands. */
    List<LocalPartition> lines = List.of();

    HeldRequest(ClientRequest<?, ?> request, long number, long enteredAtNanos) {
        this.request = request;
        this.number = number;
        this.enteredAtNanos = enteredAtNanos;
    }
}
