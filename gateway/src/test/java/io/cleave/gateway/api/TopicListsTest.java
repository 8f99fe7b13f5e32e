package io.cleave.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

class TopicListsTest {
    private static final short VERSION = 4;

    private final ModelOwners owners = new ModelOwners();
    private final Queue<Transport.Reply> unanswered = new ArrayDeque<>();
    private final Transport transport = Reflection.newProxy(
            Transport.class,
            (proxy, method, arguments) -> method.getName().equals("send")
                    ? unanswered.add((Transport.Reply) arguments[3])
                    : method.invoke(owners.transport(0), arguments));
    private final Forwarder forwarder = new Forwarder(transport, owners, new Random(0), Runnable::run);
    private final TopicLists lists = new TopicLists(
            forwarder,
            request -> new SingleBroker(new Address("here", 1)),
            new MemoryPool(1 << 20),
            Runnable::run,
            Runnable::run);

    @Test
    void aLookupOfSubscriptionsThatFailsCostsNoOtherClientItsList() {
        ClientEnd first = ask("sarama");
        ClientEnd looked = ask("karafka");
        ClientEnd other = ask("apache-kafka-java");
        answerList();
        assertThat(first.receive(new MetadataResponseData(), VERSION)).isPresent();
        answerList();

        forwarder.poll();
        owners.nanos += RetryPolicy.TIMEOUT.toNanos();
        forwarder.poll();
        forwarder.poll();

        looked.runTasks();
        assertThat(looked.isOpen()).isFalse();
        assertThat(other.receive(new MetadataResponseData(), VERSION)).isPresent();
    }

    private ClientEnd ask(String software) {
        ClientEnd client = new ClientEnd(request -> {
            if (request.api() == Api.API_VERSIONS) {
                new ApiVersionsApi().answer(request, "", SingleBroker.ID);
            } else {
                lists.list(request);
            }
        });
        client.send(new ApiVersionsRequestData().setClientSoftwareName(software), VERSION);
        client.receive(new ApiVersionsResponseData(), VERSION);
        client.send(new MetadataRequestData().setTopics(null), VERSION);
        return client;
    }

    private void answerList() {
        forwarder.poll();
        unanswered.remove().answered(RawMessage.of(new MetadataResponseData(), VERSION));
    }
}
