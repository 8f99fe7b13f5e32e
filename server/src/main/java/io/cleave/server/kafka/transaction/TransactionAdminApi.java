package io.cleave.server.kafka.transaction;

import com.google.common.base.CaseFormat;
import io.cleave.common.RangeTags;
import io.cleave.core.access.Permission;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Participant;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactorView;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** ListTransactions, DescribeTransactions and DescribeProducers. */
public final class TransactionAdminApi {
    /** Kafka has them, and a filter may name them. */
    private static final List<String> STATES_THAT_NO_ID_HAS = List.of("Dead", "PrepareEpochFence");

    private static final int DESCRIPTIONS_AT_ONCE = 64;

    private final TransactionBroker broker;

    public TransactionAdminApi(TransactionBroker broker) {
        this.broker = broker;
    }

    /** As in Kafka, a client asks every node and joins the answers. A gateway checks for itself that no range is left out. */
    public void list(KafkaRequest request, Executor thread) {
        ListTransactionsRequestData asked = request.parse(new ListTransactionsRequestData());
        request.memory()
                .holdEntries((long) asked.stateFilters().size()
                        + asked.producerIdFilters().size());
        request.after(
                request.memory().awaitTurn(),
                thread,
                () -> broker.listTransactions(found -> request.on(
                        thread,
                        () -> request.answer(found.map(listing -> listed(request, asked, listing))
                                .orElseGet(() -> new ListTransactionsResponseData()
                                        .setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()))))));
    }

    public void describe(KafkaRequest request, Executor thread) {
        List<String> ids = request.parse(new DescribeTransactionsRequestData()).transactionalIds().stream()
                .distinct()
                .toList();
        request.memory().holdEntries(ids.size());
        List<String> permitted = ids.stream()
                .filter(id -> request.access().may(Permission.DESCRIBE_TRANSACTIONAL_ID, id))
                .toList();
        request.after(
                request.memory().awaitTurn(),
                thread,
                () -> describeRest(request, ids, permitted, new HashMap<>(), thread));
    }

    public void describeProducers(KafkaRequest request, Executor thread) {
        ProducerQuestions questions = ProducerQuestions.parse(request);
        request.after(
                request.memory().awaitTurn(), thread, () -> askRest(request, questions, questions.open(), thread));
    }

    private void askRest(
            KafkaRequest request, ProducerQuestions all, List<ProducerQuestions.Question> rest, Executor thread) {
        if (rest.isEmpty() || request.hasLostItsClient()) {
            request.answer(all.response());
            return;
        }
        var some = rest.subList(0, Math.min(rest.size(), DESCRIPTIONS_AT_ONCE));
        broker.describeProducers(
                some.stream().map(ProducerQuestions.Question::partition).toList(),
                found -> request.on(thread, () -> {
                    request.memory()
                            .holdEntries(found.stream()
                                    .mapToLong(known -> known.producers().size())
                                    .sum());
                    for (int i = 0; i < some.size(); i++) {
                        some.get(i).fillIn(found.get(i));
                    }
                    askRest(request, all, rest.subList(some.size(), rest.size()), thread);
                }));
    }

    /** A few at a time, so that a request about many ids takes little of the node's thread at a stretch. */
    private void describeRest(
            KafkaRequest request,
            List<String> ids,
            List<String> permitted,
            Map<String, TransactorView> found,
            Executor thread) {
        if (found.size() == permitted.size() || request.hasLostItsClient()) {
            request.answer(new DescribeTransactionsResponseData()
                    .setTransactionStates(ids.stream()
                            .map(id -> described(
                                    id, found.get(id), request.access().scope()))
                            .toList()));
            return;
        }
        broker.describeTransactions(
                permitted.subList(found.size(), Math.min(permitted.size(), found.size() + DESCRIPTIONS_AT_ONCE)),
                views -> request.on(thread, () -> {
                    request.memory()
                            .holdEntries(views.stream()
                                    .mapToLong(view -> view.partitions().size())
                                    .sum());
                    views.forEach(view -> found.put(view.id(), view));
                    describeRest(request, ids, permitted, found, thread);
                }));
    }

    private static ListTransactionsResponseData listed(
            KafkaRequest request, ListTransactionsRequestData asked, TransactionBroker.Listing listing) {
        Set<String> states = new HashSet<>(asked.stateFilters());
        Set<Long> producers = new HashSet<>(asked.producerIdFilters());
        long now = System.currentTimeMillis();
        List<String> known = Stream.concat(
                        Arrays.stream(TransactorView.State.values()).map(TransactionAdminApi::nameOf),
                        STATES_THAT_NO_ID_HAS.stream())
                .toList();
        ListTransactionsResponseData response = new ListTransactionsResponseData()
                .setUnknownStateFilters(asked.stateFilters().stream()
                        .filter(state -> !known.contains(state))
                        .distinct()
                        .toList());
        for (TransactorView view : listing.transactors()) {
            if (request.access().scope().permits(Permission.DESCRIBE_TRANSACTIONAL_ID, view.id())
                    && (states.isEmpty() || states.contains(nameOf(view.state())))
                    && (producers.isEmpty()
                            || producers.contains(view.producer().id()))
                    && (asked.durationFilter() < 0
                            || (view.beganAtMillis() >= 0 && now - view.beganAtMillis() > asked.durationFilter()))) {
                response.transactionStates()
                        .add(new ListTransactionsResponseData.TransactionState()
                                .setTransactionalId(view.id())
                                .setProducerId(view.producer().id())
                                .setTransactionState(nameOf(view.state())));
            }
        }
        if (RangeTags.isIn(asked)) {
            response.unknownTaggedFields().add(RangeTags.of(listing.served()));
        }
        return response;
    }

    /** @param view null if the client's token doesn't open the id */
    private static DescribeTransactionsResponseData.TransactionState described(
            String id, @Nullable TransactorView view, Scope scope) {
        var described = new DescribeTransactionsResponseData.TransactionState().setTransactionalId(id);
        if (view == null || view.error() != TransactionError.NONE) {
            return described.setErrorCode((view == null
                            ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED
                            : Errors.valueOf(view.error().name()))
                    .code());
        }
        Map<String, List<Integer>> byTopic = view.partitions().stream()
                .filter(each -> scope.permits(Permission.DESCRIBE, each.name()))
                .collect(Collectors.groupingBy(
                        Participant::name,
                        TreeMap::new,
                        Collectors.mapping(Participant::partition, Collectors.toList())));
        byTopic.forEach((topic, partitions) -> described
                .topics()
                .add(Unkeyed.transactionsTopic(described.topics().size())
                        .setTopic(topic)
                        .setPartitions(partitions)));
        return described
                .setTransactionState(nameOf(view.state()))
                .setTransactionTimeoutMs(view.timeoutMs())
                .setTransactionStartTimeMs(view.beganAtMillis())
                .setProducerId(view.producer().id())
                .setProducerEpoch((short) view.producer().epoch());
    }

    private static String nameOf(TransactorView.State state) {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, state.name());
    }
}
