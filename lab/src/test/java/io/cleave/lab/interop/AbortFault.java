package io.cleave.lab.interop;

import io.cleave.lab.interop.KafkaProxy.Held;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * librdkafka aborts a transaction without waiting for its unanswered requests, and gives their sequence numbers to the next one. Each
 * case names how the last transaction ended and what is committed: on Kafka, on Cleave, and there with a release before 2.0.
 */
enum AbortFault implements Script {
    ITS_ADDITION_IS_LOST("fatal: [first]", "fatal: [first]", "fatal: [first]") {
        @Override
        String play(Program producer, KafkaProxy proxy, String topic) throws Exception {
            Held addition = proxy.holdRequest(ApiKeys.ADD_PARTITIONS_TO_TXN);
            send(producer, topic, "aborted");
            addition.await().cut();
            return producer.order("transaction abort");
        }
    },

    THE_SAME_RECORD_FOLLOWS_A_STORED_ONE("ok: [first]", "ok: [first, again]", "abortable, ok: [first, again]") {
        @Override
        String play(Program producer, KafkaProxy proxy, String topic) throws Exception {
            abortAfterALostAnswer(producer, proxy, topic, "again");
            return commitAtLast(producer, topic, "again");
        }
    },

    OTHER_RECORDS_FOLLOW_A_STORED_ONE("fatal: [first]", "ok: [first, one, two]", "abortable, ok: [first, one, two]") {
        @Override
        String play(Program producer, KafkaProxy proxy, String topic) throws Exception {
            abortAfterALostAnswer(producer, proxy, topic, "aborted");
            return commitAtLast(producer, topic, "one", "two");
        }
    },

    ITS_BATCHES_ARRIVE_IN_THE_NEXT_TRANSACTION(
            "ok: [first, next, aborted-too]", "ok: [first, next]", "ok: [first, next]") {
        @Override
        String play(Program producer, KafkaProxy proxy, String topic) throws Exception {
            Held batches = proxy.holdRequest(ApiKeys.PRODUCE);
            send(producer, topic, "aborted", "aborted-too");
            batches.await();
            abortOnceGivenUp(producer, proxy);
            send(producer, topic, "next");
            producer.order("flush");

            Held first = proxy.holdAnswer(ApiKeys.PRODUCE);
            Held second = proxy.holdAnswer(ApiKeys.PRODUCE);
            batches.pass();
            first.await().drop();
            second.await();
            return producer.order("transaction commit");
        }
    };

    /** The backoff keeps a batch that is to be repeated in the producer's queue, where the abort finds it. */
    private static final String SETTINGS =
            "batch.num.messages=1,retry.backoff.ms=5000,socket.timeout.ms=5000,transactional.id=";

    private static final String OF_RELEASE_1 = " with release 1";

    private final String onKafka;
    private final String onCleave;
    private final String withRelease1;

    AbortFault(String onKafka, String onCleave, String withRelease1) {
        this.onKafka = onKafka;
        this.onCleave = onCleave;
        this.withRelease1 = withRelease1;
    }

    abstract String play(Program producer, KafkaProxy proxy, String topic) throws Exception;

    @Override
    public void before(Session session) throws Exception {
        ask(session, name(), session.name("hasty"), "");
        ask(session, name() + OF_RELEASE_1, session.name("older"), ",client.software.version=1.9.2");
    }

    @Override
    public void after(Session session) {}

    @Override
    public Map<String, String> kafkasAnswers() {
        return Map.of(name(), onKafka);
    }

    @Override
    public List<Difference> differences() {
        return onCleave.equals(onKafka)
                ? List.of()
                : List.of(Difference.of(name() + OF_RELEASE_1, withRelease1), Difference.of(name(), onCleave));
    }

    private void ask(Session session, String question, String topic, String moreSettings) throws Exception {
        session.create(new NewTopic(topic, Optional.of(1), Optional.empty()));
        try (KafkaProxy proxy = new KafkaProxy(session.servers);
                Program producer = Program.librdkafka(proxy.servers(), SETTINGS + topic + moreSettings);
                TopicWire wire = TopicWire.connect(session.servers, topic)) {
            producer.order("transaction init");
            commitAtLast(producer, topic, "first");
            String outcome = play(producer, proxy, topic);
            // A producer that has stopped for good leaves its transaction open.
            try (Program successor = Program.librdkafka(session.servers, "transactional.id=" + topic)) {
                successor.order("transaction init");
            }
            session.ask(question, () -> outcome + ": " + LateTransactionScript.committedIn(session, wire));
        }
    }

    private static void send(Program producer, String topic, String... values) throws IOException {
        producer.order("transaction begin");
        for (String value : values) {
            producer.order("send " + topic + " " + value);
        }
    }

    private static void abortAfterALostAnswer(Program producer, KafkaProxy proxy, String topic, String value)
            throws Exception {
        Held answer = proxy.holdAnswer(ApiKeys.PRODUCE);
        send(producer, topic, value);
        answer.await();
        abortOnceGivenUp(producer, proxy);
    }

    /** When its request has timed out, the producer connects anew. */
    private static void abortOnceGivenUp(Program producer, KafkaProxy proxy) throws Exception {
        proxy.holdRequest(ApiKeys.API_VERSIONS).await().pass();
        producer.order("transaction abort");
    }

    /** As an application does, it repeats a transaction that it was told to abort. */
    private static String commitAtLast(Program producer, String topic, String... values) throws IOException {
        send(producer, topic, values);
        String outcome = producer.order("transaction commit");
        if (!outcome.equals("abortable")) {
            return outcome;
        }
        producer.order("transaction abort");
        send(producer, topic, values);
        return outcome + ", " + producer.order("transaction commit");
    }
}
