package io.cleave.server.kafka.api;

import io.cleave.core.node.Broker;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Route;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.server.kafka.wire.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponseCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Appends. A request is checked on its I/O thread and becomes one call to the node. */
public final class ProduceApi {
    private static final Refusal BAD_ACKS = new Refusal(Errors.INVALID_REQUIRED_ACKS, "acks must be 0, 1 or all");
    private static final ByteBuffer NO_RECORDS = ByteBuffer.allocate(0);

    private final int self;
    private final Broker broker;
    private final Supplier<Table> tables;
    private final RingUpdates ringUpdates;
    private final Executor inflaters;
    private final Strangers strangers = new Strangers();

    /** @param inflaters where compressed batches are checked, since that can take long enough to delay others */
    public ProduceApi(int self, Broker broker, Supplier<Table> tables, RingUpdates ringUpdates, Executor inflaters) {
        this.self = self;
        this.broker = broker;
        this.tables = tables;
        this.ringUpdates = ringUpdates;
        this.inflaters = inflaters;
    }

    public void handle(Request request) {
        ProduceRequest asked = ProduceRequest.parse(request);
        if (hasCompression(asked)) {
            request.inTurnOn(inflaters, () -> new Production(request, asked).submit(asked));
        } else {
            new Production(request, asked).submit(asked);
        }
    }

    private static boolean hasCompression(ProduceRequest asked) {
        for (TopicProduceData topic : asked.topics()) {
            for (PartitionProduceData partition : topic.partitionData()) {
                if (Batches.isCompressed(batchOf(partition))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static ByteBuffer batchOf(PartitionProduceData partition) {
        return partition.records() instanceof MemoryRecords records ? records.buffer() : NO_RECORDS;
    }

    /** One request's response, laid out while the batches are checked and filled in when the node answers. */
    private final class Production {
        private final Request request;
        private final short acks;
        private final BatchChecker checker;
        private final ProduceResponseData response;
        private final List<PartitionProduceResponse> awaited;
        private @Nullable Refusal lastRefusal;

        Production(Request request, ProduceRequest asked) {
            int topics = asked.topics().size();
            this.request = request;
            acks = asked.acks();
            checker = new BatchChecker(topics);
            // A collection of exactly the right size rehashes itself at the last entry.
            response = new ProduceResponseData().setResponses(new TopicProduceResponseCollection(topics + 1));
            awaited = new ArrayList<>(topics);
        }

        void submit(ProduceRequest asked) {
            for (TopicProduceData topic : asked.topics()) {
                TopicProduceResponse answers =
                        Unkeyed.produced(response.responses().size()).setName(topic.name());
                for (PartitionProduceData partition : topic.partitionData()) {
                    answers.partitionResponses().add(check(topic.name(), partition));
                }
                response.responses().add(answers);
            }
            if (awaited.isEmpty()) {
                answer(List.of());
            } else {
                broker.append(request.ring(), checker.accepted(), results -> request.onIoThread(() -> answer(results)));
            }
        }

        private PartitionProduceResponse check(String topic, PartitionProduceData partition) {
            PartitionProduceResponse answer = new PartitionProduceResponse().setIndex(partition.index());
            Refusal refusal = Math.abs(acks) > 1 ? BAD_ACKS : Refusal.ofName(topic, partition.index());
            if (refusal == null) {
                refusal = checker.check(topic, batchOf(partition));
            }
            if (refusal == null) {
                awaited.add(answer);
            } else {
                refuse(answer, refusal);
            }
            return answer;
        }

        private void answer(List<Appended> results) {
            for (int i = 0; i < results.size(); i++) {
                Appended result = results.get(i);
                Refusal refusal = result.outcome() == Outcome.UNKNOWN_PRODUCER
                                && request.ringVersion().isEmpty()
                        ? strangers.refuse(checker.accepted().get(i))
                        : Refusal.of(result.outcome());
                if (refusal == null) {
                    awaited.get(i).setBaseOffset(result.offset());
                } else {
                    refuse(awaited.get(i), refusal);
                }
                if (result.outcome() == Outcome.NOT_OWNER
                        && request.ringVersion().isEmpty()) {
                    hintAtLeader(awaited.get(i), checker.accepted().get(i).hash());
                }
            }
            send();
        }

        private void send() {
            if (acks != 0) {
                if (lastRefusal != null) {
                    ringUpdates.attach(request, response);
                }
                request.answer(response);
            } else if (lastRefusal == null) {
                request.answerNothing();
            } else {
                // The only way to make a producer that reads no responses look up its leaders again.
                request.hangUp("an append with acks=0 was refused: " + lastRefusal.message());
            }
        }

        private void refuse(PartitionProduceResponse answer, Refusal refusal) {
            lastRefusal = refusal;
            answer.setErrorCode(refusal.error().code())
                    .setErrorMessage(refusal.message())
                    .setBaseOffset(-1);
        }

        /** KIP-951, which spares a stock producer a round of metadata. */
        private void hintAtLeader(PartitionProduceResponse answer, long hash) {
            Table table = tables.get();
            Route route = table.routeOf(hash);
            Member owner = table.member(route.node());
            if (request.version() < 10 || route.node() == self || owner == null) {
                return;
            }
            Address address = owner.info().kafka();
            answer.currentLeader().setLeaderId(route.node()).setLeaderEpoch((int) route.epoch());
            if (response.nodeEndpoints().find(route.node()) == null) {
                response.nodeEndpoints()
                        .add(new NodeEndpoint()
                                .setNodeId(route.node())
                                .setHost(address.host())
                                .setPort(address.port()));
            }
        }
    }
}
