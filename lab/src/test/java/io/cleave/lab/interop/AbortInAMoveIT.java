package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.lab.interop.KafkaProxy.Held;
import io.cleave.lab.kafka.Stock;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** librdkafka aborts a transaction whose only addition is on its way to a coordinator that has moved. */
@Timeout(120)
class AbortInAMoveIT {
    private static final String NAME = "hasty";

    @Test
    void theProducerGoesOn(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Stock stock = Stock.start(folder);
                Session session = new Session(stock.cluster().bootstrapServers(), stock::ownerOf, "");
                KafkaProxy proxy = new KafkaProxy(session.servers);
                Program producer = Program.librdkafka(proxy.servers(), "transactional.id=" + idBesideTheTopic(stock))) {
            session.create(new NewTopic(NAME, Optional.of(1), Optional.empty()));
            assertThat(producer.order("transaction init")).isEqualTo("ok");
            for (String value : new String[] {"first", "second"}) {
                Held addition = proxy.holdRequest(ApiKeys.ADD_PARTITIONS_TO_TXN);
                begin(producer, "aborted");
                addition.await();
                producer.tell("transaction abort");
                stock.move(NAME);
                addition.pass();
                assertThat(producer.answer()).isEqualTo("ok");

                begin(producer, value);
                assertThat(producer.order("transaction commit")).isEqualTo("ok");
            }
            try (TopicWire wire = TopicWire.connect(session.servers, NAME)) {
                assertThat(LateTransactionScript.committedIn(session, wire)).containsExactly("first", "second");
            }
        }
    }

    private static String idBesideTheTopic(Stock stock) {
        var home = stock.cluster().admin().locate(NAME).partition();
        HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> NAME + i)
                .filter(id -> range.contains(TransactionalIds.hash(id)))
                .findFirst()
                .orElseThrow();
    }

    private static void begin(Program producer, String value) throws Exception {
        producer.order("transaction begin");
        producer.order("send " + NAME + " " + value);
    }
}
