package io.cleave.lab.kafka;

import io.cleave.common.Tags;
import io.cleave.core.ring.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestUtils;

/** A socket that sends whatever it is told to. */
public final class RawClient implements AutoCloseable {
    /** Produce, Fetch and Metadata all have this version. */
    static final short VERSION = 12;

    private static final short FIRST_PRODUCE_BY_ID = 13;

    private final Socket socket;

    public RawClient(Address node) throws IOException {
        this(new Socket(node.host(), node.port()));
        socket.setSoTimeout((int) Stock.TIMEOUT.toMillis());
    }

    public RawClient(Socket socket) {
        this.socket = socket;
    }

    static RawClient toOwner(Stock stock, String topic) throws IOException {
        return new RawClient(stock.cluster().kafkaAddresses().get(stock.ownerOf(topic)));
    }

    public static ProduceRequestData produceRequest(String topic, MemoryRecords records) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    static FetchRequestData fetchRequest(List<String> topics, long offset) {
        var partitions = List.of(new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20));
        return new FetchRequestData()
                .setTopics(topics.stream()
                        .map(topic -> new FetchTopic().setTopic(topic).setPartitions(partitions))
                        .toList());
    }

    public static <M extends ApiMessage> M onRing(long version, M request) {
        request.unknownTaggedFields()
                .add(new RawTaggedField(
                        Tags.RING_VERSION,
                        ByteBuffer.allocate(Long.BYTES).putLong(version).array()));
        return request;
    }

    public static byte[] frame(ApiMessage request) {
        return frame(request, versionOf(request));
    }

    public static byte[] frame(ApiMessage request, short version) {
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(request.apiKey()).setRequestApiVersion(version);
        ByteBuffer body = RequestUtils.serialize(
                header, ApiKeys.forId(request.apiKey()).requestHeaderVersion(version), request, version);
        return ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
    }

    private static short versionOf(ApiMessage message) {
        return message.apiKey() == ApiKeys.DELETE_TOPICS.id
                ? 5
                : (short) Math.min(VERSION, message.highestSupportedVersion());
    }

    public Errors produce(ProduceRequestData request) throws IOException {
        return Errors.forCode(
                onlyAnswer(call(request, new ProduceResponseData())).errorCode());
    }

    Errors produceById(ProduceRequestData request) throws IOException {
        send(frame(request, FIRST_PRODUCE_BY_ID));
        return Errors.forCode(onlyAnswer(receive(new ProduceResponseData(), FIRST_PRODUCE_BY_ID))
                .errorCode());
    }

    public static PartitionProduceResponse onlyAnswer(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().get(0);
    }

    MemoryRecords fetch(String topic) throws IOException {
        FetchResponseData response = call(fetchRequest(List.of(topic), 0), new FetchResponseData());
        return (MemoryRecords) response.responses().get(0).partitions().get(0).records();
    }

    public <M extends ApiMessage> M call(ApiMessage request, M response) throws IOException {
        send(frame(request));
        return receive(response);
    }

    public <M extends ApiMessage> M call(ApiMessage request, M response, int version) throws IOException {
        send(frame(request, (short) version));
        return receive(response, (short) version);
    }

    public void send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public <M extends ApiMessage> M receive(M response) throws IOException {
        return receive(response, versionOf(response));
    }

    public <M extends ApiMessage> M receive(M response, short version) throws IOException {
        ByteBufferAccessor frame = new ByteBufferAccessor(receiveFrame());
        new ResponseHeaderData(frame, ApiKeys.forId(response.apiKey()).responseHeaderVersion(version));
        response.read(frame, version);
        return response;
    }

    public ByteBuffer receiveFrame() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return ByteBuffer.wrap(frame);
    }

    /** Waits for the node to say something or to hang up. */
    public boolean isClosedByNode() throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
