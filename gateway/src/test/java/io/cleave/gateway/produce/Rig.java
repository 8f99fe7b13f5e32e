package io.cleave.gateway.produce;

import static io.cleave.gateway.produce.AppendRouterTest.LOWER;
import static io.cleave.gateway.produce.AppendRouterTest.NOT_IDEMPOTENT;
import static io.cleave.gateway.produce.AppendRouterTest.REQUEST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.produce.ProduceRequest;
import io.cleave.server.kafka.produce.ProducerKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** An {@link AppendRouter} between model producers and {@link ModelOwners}. */
final class Rig {
    static final class Write {
        final String topic;
        final String value;

        @Nullable
        Errors error;

        long offset;

        Write(String topic, String value) {
            this.topic = topic;
            this.value = value;
        }
    }

    final ModelOwners owners = new ModelOwners();
    final AtomicLong held = new AtomicLong();
    final AppendRouter router = new AppendRouter(owners.transport(0), owners, held, 1000L * REQUEST_BYTES);

    void pass(int millis) {
        owners.nanos += TimeUnit.MILLISECONDS.toNanos(millis);
        router.poll();
    }

    void spreadRing() {
        if (owners.spreadRing()) {
            router.ringChanged();
        }
    }

    /** After a first batch has been stored, so many more come, each in time for another request. */
    List<Write> writeOneByOne(Producer producer, int count) {
        producer.write(LOWER);
        settle();
        for (int i = 0; i < count; i++) {
            producer.write(LOWER);
            pass(1);
        }
        return producer.writes.subList(1, count + 1);
    }

    void storeAndLoseTheAnswer() {
        pass(1);
        owners.arrive(0);
        owners.disconnect(0);
    }

    void settle() {
        spreadRing();
        for (int round = 0; round < 100; round++) {
            pass(10);
            for (int link = 0; link < ModelOwners.ALL_LINKS; link++) {
                owners.arrive(link);
                owners.answer(link);
            }
        }
    }

    final class Producer {
        final long id;
        final List<Write> writes = new ArrayList<>();

        Producer(long id) {
            this.id = id;
        }

        Write write(String topic) {
            return write(topic, 0);
        }

        Write write(String topic, long ageNanos) {
            int sequence = (int)
                    writes.stream().filter(write -> write.topic.equals(topic)).count();
            Write write = new Write(topic, id + "/" + writes.size());
            writes.add(write);
            SimpleRecord record = new SimpleRecord(write.value.getBytes(StandardCharsets.UTF_8));
            MemoryRecords records = id == NOT_IDEMPOTENT
                    ? MemoryRecords.withRecords(Compression.NONE, record)
                    : MemoryRecords.withIdempotentRecords(Compression.NONE, id, (short) 0, sequence, record);
            TopicProduceData data = new TopicProduceData()
                    .setName(topic)
                    .setPartitionData(List.of(new PartitionProduceData().setRecords(records)));
            ProduceRequest request = ProduceRequests.of(data);
            router.add(new PendingProduce(
                    this, request, ProducerKind.OTHER, false, REQUEST_BYTES, owners.nanos - ageNanos, response -> {
                        PartitionProduceResponse answer = response.responses()
                                .iterator()
                                .next()
                                .partitionResponses()
                                .get(0);
                        assertThat(write.error).as("an earlier answer").isNull();
                        write.error = Errors.forCode(answer.errorCode());
                        write.offset = answer.baseOffset();
                    }));
            return write;
        }
    }
}
