package io.cleave.gateway.group;

import io.cleave.client.internal.read.Page;
import io.cleave.common.RangeTags;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData.TransactionState;
import org.apache.kafka.common.protocol.Errors;

/** Gathers every node's transactional ids. */
final class ListTransactionsCall extends WholeRingCall<TransactionState> {
    private final KafkaRequest request;
    private final ListTransactionsResponseData response = new ListTransactionsResponseData();

    ListTransactionsCall(KafkaRequest request, ListTransactionsRequestData asked, Ring ring) {
        super(
                new ListTransactionsRequestData()
                        .setStateFilters(asked.stateFilters())
                        .setProducerIdFilters(asked.producerIdFilters())
                        .setDurationFilter(asked.durationFilter()),
                request.version(),
                ring,
                request.memory()::keepPartOfResponse);
        this.request = request;
    }

    @Override
    Page<TransactionState> parse(RawMessage raw) {
        ListTransactionsResponseData listed = raw.parse(new ListTransactionsResponseData());
        if (listed.errorCode() == Errors.NONE.code()) {
            response.setUnknownStateFilters(listed.unknownStateFilters());
        }
        return new Page<>(listed.transactionStates(), RangeTags.rangesIn(listed));
    }

    @Override
    String idOf(TransactionState entry) {
        return entry.transactionalId();
    }

    @Override
    long hashOfId(String id) {
        return TransactionalIds.hash(id);
    }

    @Override
    void answer(Optional<List<TransactionState>> list) {
        request.answer(
                list.isPresent()
                        ? response.setTransactionStates(list.get())
                        : response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
    }
}
