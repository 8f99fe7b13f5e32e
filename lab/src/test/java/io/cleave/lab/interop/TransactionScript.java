package io.cleave.lab.interop;

import static io.cleave.lab.interop.TransactionWire.LONG_TIMEOUT_MS;
import static io.cleave.lab.interop.TransactionWire.NEW_END;
import static io.cleave.lab.interop.TransactionWire.OLD_END;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Brings transactional ids into one state, and puts each request to one of them: from its producer, from that producer's last
 * epoch, and from a stranger. "Old" is the protocol before KIP-890.
 */
enum TransactionScript implements Script.Repeated {
    MISSING(""),
    EMPTY("Empty"),
    OLD_OPEN("Ongoing"),
    OPEN("Ongoing"),
    OLD_COMMITTED("CompleteCommit"),
    COMMITTED("CompleteCommit"),
    OLD_ABORTED("CompleteAbort"),
    ABORTED("CompleteAbort"),
    TIMED_OUT("CompleteAbort");

    private enum Sender {
        PRODUCER,
        LAST_EPOCH,
        STRANGER
    }

    private enum Request {
        INIT,
        ADD_PARTITIONS,
        ADD_OFFSETS,
        OLD_PRODUCE,
        PRODUCE,
        OLD_COMMIT_OFFSET,
        COMMIT_OFFSET,
        OLD_COMMIT,
        COMMIT,
        OLD_ABORT,
        ABORT
    }

    private final String state;

    TransactionScript(String state) {
        this.state = state;
    }

    @Override
    public void prepare(Session session) throws Exception {
        session.create(new NewTopic(session.name("written"), Optional.of(1), Optional.empty()));
        session.create(new NewTopic(session.name("other"), Optional.of(1), Optional.empty()));
        try (TopicWire topic = TopicWire.connect(session.servers, session.name("written"))) {
            for (String stage : this == MISSING ? List.<String>of() : List.of("before", "after")) {
                prepare(session, session.name(stage), topic);
                for (Sender sender : Sender.values()) {
                    for (Request request : Request.values()) {
                        prepare(session, session.name(stage + request + sender), topic);
                    }
                }
            }
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        try (TopicWire topic = TopicWire.connect(session.servers, session.name("other"));
                GroupWire group = GroupWire.connect(session.servers, session.name("group"))) {
            for (Sender sender : Sender.values()) {
                for (Request request : Request.values()) {
                    try (var wire = TransactionWire.connect(
                            session.servers, session.name(session.stage() + request + sender))) {
                        ProducerEpoch named = named(sender, producerOf(wire));
                        session.ask(
                                "%s, %s from %s".formatted(this, request, sender),
                                () -> send(request, wire, named, topic, group));
                    }
                }
            }
        }
        try (var wire = TransactionWire.connect(session.servers, session.name(session.stage()))) {
            askTheRest(session, wire, producerOf(wire));
        }
    }

    /** Kafka's markers change a topic's producers, and it writes them where the transaction has stored nothing too. */
    @Override
    public List<Difference> differences() {
        List<Difference> all = new ArrayList<>(differencesOfRepeats());
        if (state.startsWith("Complete")) {
            all.add(Difference.of(
                    "*, its topic's producer", this == COMMITTED || this == ABORTED ? "[0 false]" : "[]"));
        }
        return all;
    }

    /** Cleave knows a repeated EndTxn by the epoch that asked for it. Kafka works that out from the request's own protocol. */
    private List<Difference> differencesOfRepeats() {
        Errors fenced = Errors.PRODUCER_FENCED;
        return switch (this) {
            case COMMITTED ->
                List.of(
                        Difference.of("*, OLD_COMMIT from LAST_EPOCH", Errors.NONE),
                        Difference.of("*, OLD_ABORT from LAST_EPOCH", Errors.INVALID_TXN_STATE));
            case ABORTED ->
                List.of(
                        Difference.of("*, OLD_ABORT from LAST_EPOCH", Errors.NONE),
                        Difference.of("*, OLD_COMMIT from LAST_EPOCH", Errors.INVALID_TXN_STATE));
            case OLD_COMMITTED ->
                List.of(
                        Difference.of("*, COMMIT from LAST_EPOCH", fenced),
                        Difference.of("*, ABORT from LAST_EPOCH", fenced),
                        Difference.of("*, COMMIT from PRODUCER", "epoch + 0"));
            case OLD_ABORTED ->
                List.of(
                        Difference.of("*, COMMIT from LAST_EPOCH", fenced),
                        Difference.of("*, ABORT from LAST_EPOCH", fenced));
            case TIMED_OUT -> List.of(Difference.of("*, COMMIT from LAST_EPOCH", fenced));
            default -> List.of();
        };
    }

    private void prepare(Session session, String id, TopicWire topic) throws IOException {
        try (var wire = TransactionWire.connect(session.servers, id)) {
            // Twice, so that there is an earlier epoch.
            wire.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS);
            ProducerEpoch producer = wire.init(ProducerEpoch.NONE, this == TIMED_OUT ? 100 : LONG_TIMEOUT_MS)
                    .producer();
            boolean isOld = name().startsWith("OLD") || this == TIMED_OUT;
            if (this != EMPTY) {
                assertThat(
                                isOld
                                        ? wire.addPartitions(producer, 0, topic.topic())
                                        : wire.produce(topic, producer, 0, "", true))
                        .isEqualTo(Errors.NONE);
            }
            if (state.startsWith("Complete") && this != TIMED_OUT) {
                assertThat(wire.end(producer, state.endsWith("Commit"), isOld ? OLD_END : NEW_END)
                                .error())
                        .isEqualTo(Errors.NONE);
            }
        }
    }

    private ProducerEpoch producerOf(TransactionWire wire) {
        return this == MISSING
                ? new ProducerEpoch(Math.abs(wire.id().hashCode() * 1_000_003L), 1)
                : wire.awaitState(state);
    }

    private static ProducerEpoch named(Sender sender, ProducerEpoch producer) {
        return switch (sender) {
            case PRODUCER -> producer;
            case LAST_EPOCH -> new ProducerEpoch(producer.id(), producer.epoch() - 1);
            case STRANGER -> new ProducerEpoch(producer.id() ^ (1L << 40), producer.epoch());
        };
    }

    private static Object send(
            Request request, TransactionWire wire, ProducerEpoch named, TopicWire topic, GroupWire group) {
        return switch (request) {
            case INIT -> relativeTo(named, wire.init(named, LONG_TIMEOUT_MS));
            case ADD_PARTITIONS -> wire.addPartitions(named, 0, topic.topic());
            case ADD_OFFSETS -> wire.addOffsets(named, group.group());
            case OLD_PRODUCE, PRODUCE -> wire.produce(topic, named, 0, "", request == Request.PRODUCE);
            case OLD_COMMIT_OFFSET, COMMIT_OFFSET ->
                wire.commitOffset(group, named, topic.topic(), request == Request.COMMIT_OFFSET);
            case OLD_COMMIT, OLD_ABORT ->
                wire.end(named, request == Request.OLD_COMMIT, OLD_END).error();
            case COMMIT, ABORT -> relativeTo(named, wire.end(named, request == Request.COMMIT, NEW_END));
        };
    }

    private void askTheRest(Session session, TransactionWire wire, ProducerEpoch producer) throws Exception {
        var described = wire.describe();
        session.ask(
                this + ", description",
                () -> List.of(
                        Errors.forCode(described.errorCode()),
                        described.transactionState(),
                        described.transactionTimeoutMs(),
                        described.producerEpoch(),
                        List.copyOf(described.topics())));
        var ofProducer = new ListTransactionsOptions().filterProducerIds(List.of(producer.id()));
        session.ask(
                this + ", list",
                () -> session.admin.listTransactions(ofProducer).all().get().stream()
                        .map(listed -> listed.transactionalId() + " " + listed.state())
                        .toList());
        var ongoing = new ListTransactionsOptions()
                .filterStates(List.of(TransactionState.ONGOING))
                .filterOnDuration(0);
        session.ask(
                this + ", list of the open ones",
                () -> session.admin.listTransactions(ongoing).all().get().stream()
                        .anyMatch(listed -> listed.transactionalId().equals(wire.id())));
        TopicPartition written = Stock.partition(session.name("written"));
        session.ask(
                this + ", its topic's producer",
                () ->
                        session
                                .admin
                                .describeProducers(List.of(written))
                                .partitionResult(written)
                                .get()
                                .activeProducers()
                                .stream()
                                .filter(each -> each.producerId() == producer.id())
                                .map(each -> each.lastSequence() + " "
                                        + each.currentTransactionStartOffset().isPresent())
                                .toList());
        session.ask(this + ", a missing partition", () -> wire.addPartitions(producer, 1, session.name("other")));
        session.ask(
                this + ", a partition beside a missing topic",
                () -> wire.addPartitions(producer, 0, session.name("other"), session.name("none")));
        for (int timeoutMs : List.of(0, Integer.MAX_VALUE)) {
            session.ask(
                    this + ", a timeout of " + timeoutMs,
                    () -> wire.init(ProducerEpoch.NONE, timeoutMs).error());
        }
        session.ask(
                this + ", an id without an epoch",
                () -> wire.init(new ProducerEpoch(producer.id(), -1), LONG_TIMEOUT_MS)
                        .error());
        session.ask(
                this + ", a new producer", () -> relativeTo(producer, wire.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS)));
    }

    private static String relativeTo(ProducerEpoch named, TransactionWire.Told told) {
        if (told.error() != Errors.NONE) {
            return told.error().name();
        }
        return told.producer().id() == named.id()
                ? "epoch + " + (told.producer().epoch() - named.epoch())
                : "another id, with epoch " + told.producer().epoch();
    }
}
