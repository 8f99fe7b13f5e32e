package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.home.HomeNodes;
import io.cleave.server.kafka.home.InnerAddresses;
import io.cleave.server.kafka.home.InnerGateway;
import io.cleave.server.kafka.memory.MemoryPools;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A kafkajs client asks node 0 for metadata. The test plays node 1, which is nobody's home, and the network. */
class HomelessClientsTest implements InnerGateway {
    private static final Address OWN_PORT = new Address("0.0.0.0", 9092);
    private static final Address ADVERTISED = new Address("outside", 29092);
    private static final Address PEER = new Address("inside", 9630);
    private static final Address INNER = new Address("inside", 9093);
    private static final Table TABLE = LoneNode.TABLE.apply(new Commit(
            3,
            3,
            1,
            2,
            0,
            "",
            "",
            List.of(new Change.PutMember(new Member(
                    new NodeInfo(1, "other", ADVERTISED, PEER, PEER), 0, new Incarnation(1, 3), true, false)))));

    private final Set<Address> reachable = ConcurrentHashMap.newKeySet();
    private final InnerAddresses inner = new InnerAddresses(LoneNode.INFO, OWN_PORT, () -> TABLE, this::answer);
    private final HomeNodes homes = new HomeNodes(LoneNode.INFO, () -> TABLE, this::answer, inner, Optional.of(this));
    private final KafkaRequest question = questionOfKafkajs();

    @AfterEach
    void stop() {
        homes.close();
    }

    @Test
    void whileNoNodeCanBeItsHomeItGetsNoAnswer_andAfterwardsAHome() {
        reachable.addAll(List.of(LoneNode.INFO.kafka(), OWN_PORT));
        assertThat(homes.findFor(question)).isCompletedExceptionally();

        reachable.add(ADVERTISED);
        await().until(() -> !homes.findFor(question).isCompletedExceptionally());
        assertThat(question.home()).contains(LoneNode.INFO);
        assertThat(inner.toDial(ADVERTISED)).isEqualTo(ADVERTISED);
    }

    @Test
    void behindAddressTranslationItsHomeDialsThePortsOnWhichNodesListen() {
        reachable.addAll(List.of(OWN_PORT, INNER));

        assertThat(homes.findFor(question)).isCompleted();
        assertThat(question.home()).contains(LoneNode.INFO);
        assertThat(inner.toDial(ADVERTISED)).isEqualTo(INNER);
        assertThat(inner.toDial(LoneNode.INFO.kafka())).isEqualTo(OWN_PORT);
    }

    private static KafkaRequest questionOfKafkajs() {
        LoneNode node = new LoneNode();
        new StockCalls(node).call(new MetadataRequestData().setTopics(List.of()), 6);
        return node.started.get(0);
    }

    private void answer(Address to, Message message) {
        if (message instanceof Directory.AskKafkaPort asked) {
            inner.receive(to, new Directory.KafkaPort(asked.id(), INNER.port()));
        } else if (message instanceof Directory.WillYouRoute asked) {
            homes.receive(to, new Directory.RoutingAnswer(asked.id(), false));
        }
    }

    @Override
    public CompletableFuture<Boolean> canConnectTo(Address node, Duration held) {
        return CompletableFuture.completedFuture(reachable.contains(node));
    }

    @Override
    public Session newSession() {
        throw new UnsupportedOperationException();
    }

    @Override
    public MemoryPools budgets() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void finishWithClients() {}

    @Override
    public void close() {}
}
