package io.cleave.core.ring;

/**
 * What a client says of the transaction that it writes in.
 *
 * @param coordinator the id's hash
 * @param adds whether the write adds its participant to the transaction, as under KIP-890
 */
public record ProducerTransaction(String id, long coordinator, boolean adds) {
    public ProducerTransaction(String id, boolean adds) {
        this(id, TransactionalIds.hash(id), adds);
    }
}
