package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.ClientConnection.Route;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A producer's id moves between two of its transactions, and the former owner refuses the second one's addition. */
class RefusedAdditionTest {
    private static final String ID = "payments";
    private static final long HASH = TransactionalIds.hash(ID);

    @Test
    void itsAbortIsConfirmedByTheNewOwner() {
        StockScript.play(stock -> {
            Producer producer = new Producer(stock, Route.DIRECT);
            producer.isRefusedAfterAMove();
            producer.connectTo(producer.second);

            assertThat(producer.end(false)).isEqualTo(TransactionError.NONE);
        });
    }

    @Test
    void lateNewsOfItSpoilsNoCommitThatTheSameConnectionMadeAfterTheIdHadComeBack() {
        StockScript.play(stock -> {
            Producer producer = new Producer(stock, Route.DIRECT);
            List<SimulatedNetwork.Packet> held = holdNews(stock);
            producer.isRefusedAfterAMove();
            stock.move(HASH, producer.first);
            producer.commit();
            stock.move(HASH, producer.second);
            assertThat(held).hasSize(1);
            stock.scenario.loseNothing();
            held.forEach(stock.scenario.cluster.wire::send);
            producer.connectTo(producer.second);

            assertThat(producer.end(false)).isEqualTo(TransactionError.INVALID_TXN_STATE);
            assertThat(producer.end(true)).isEqualTo(TransactionError.NONE);
        });
    }

    @Test
    void noNewsIsSentOfAGatewaysClient() {
        StockScript.play(stock -> {
            List<SimulatedNetwork.Packet> held = holdNews(stock);
            new Producer(stock, Route.GATEWAY).isRefusedAfterAMove();

            assertThat(held).isEmpty();
        });
    }

    private static List<SimulatedNetwork.Packet> holdNews(StockScript stock) {
        List<SimulatedNetwork.Packet> held = new ArrayList<>();
        stock.scenario.cluster.wire.drop(packet -> packet.message() instanceof Transacted.Begun && held.add(packet));
        return held;
    }

    private static final class Producer {
        final int first;
        final int second;
        private final StockScript stock;
        private final Route route;
        private final ProducerEpoch epoch;
        private NodeHost node;
        private long beganAt;

        Producer(StockScript stock, Route route) {
            this.stock = stock;
            this.route = route;
            first = stock.ownerOf(HASH);
            second = (first + 1) % stock.scenario.cluster.nodes.size();
            node = stock.scenario.cluster.nodes.get(first);
            beganAt = node.nanos();
            epoch = ask(new TransactionRequest.Init(ID, ProducerEpoch.NONE, 60_000))
                    .producer();
        }

        void isRefusedAfterAMove() {
            commit();
            stock.move(HASH, second);
            assertThat(add()).isEqualTo(TransactionError.NOT_COORDINATOR);
        }

        void commit() {
            assertThat(List.of(add(), end(true))).containsOnly(TransactionError.NONE);
        }

        void connectTo(int other) {
            stock.scenario.world.runFor(100 * World.MS);
            node = stock.scenario.cluster.nodes.get(other);
            beganAt = node.nanos();
        }

        TransactionError end(boolean commits) {
            return ask(new TransactionRequest.End(ID, epoch, commits, false)).error();
        }

        private TransactionError add() {
            var topic = Participant.of(PartitionRef.named(StockScript.TOPIC));
            return ask(new TransactionRequest.Add(ID, epoch, List.of(topic), true))
                    .error();
        }

        private TransactionRequest.Answer ask(TransactionRequest request) {
            var connection = new ClientConnection(1, 1 + node.id(), beganAt, route);
            return stock.scenario.awaitAnswer(answer -> node.call(broker -> node.transactors()
                    .transact(
                            Broker.NO_RING,
                            request,
                            Attempt.arrivingAt(node.nanos(), connection),
                            bytes -> {},
                            answer)));
        }
    }
}
