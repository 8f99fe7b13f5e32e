package io.cleave.gateway.api;

import com.google.common.hash.Hashing;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.RawMessage;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Rewrites nodes' responses so that the gateway is the leader and coordinator of everything.
 *
 * @param others gateways that Metadata lists as brokers which lead nothing
 */
public record SingleBroker(Address address, int id, List<Address> others) {
    /** Most clients are shown this id by every gateway, so that they take another one for the same broker at a new address. */
    public static final int ID = 1_000_000;

    private static final int OWN_IDS = 1_000_000_000;
    private static final short FIRST_FLEXIBLE_METADATA = 9;

    public SingleBroker(Address address) {
        this(address, ID, List.of());
    }

    /** Gateways behind one load balancer have the same. */
    static int ownIdOf(Address gateway) {
        return ID
                + 1
                + Math.floorMod(
                        Hashing.murmur3_128()
                                .hashUnencodedChars(gateway.toString())
                                .asLong(),
                        OWN_IDS);
    }

    /** Goes from bytes to bytes, since a list of all topics would take several times its size as objects. */
    public RawMessage metadata(RawMessage response) {
        return metadata(response, List.of());
    }

    /** @param more topics to add, unless the response has them */
    RawMessage metadata(RawMessage response, Collection<MetadataResponseTopic> more) {
        short version = response.version();
        ByteBuffer in = response.body();
        ByteArrayOutputStream out = new ByteArrayOutputStream(in.remaining() + 256);
        for (BoundField field : MetadataResponseData.SCHEMAS[version].fields()) {
            if (field.def.name.equals("topics")) {
                copyTopics(in, lacking(more, in.duplicate(), version), out, version);
                continue;
            }
            int start = in.position();
            field.def.type.read(in);
            switch (field.def.name) {
                case "brokers" -> {
                    writeCount(1 + others.size(), out, version);
                    write(broker(id, address), out, version);
                    others.forEach(other -> write(broker(ownIdOf(other), other), out, version));
                }
                case "controller_id" -> write(ByteBuffer.allocate(Integer.BYTES).putInt(0, id), out);
                default -> write(in.slice(start, in.position() - start), out);
            }
        }
        return new RawMessage(response.apiKey(), version, ByteBuffer.wrap(out.toByteArray()));
    }

    /** The errors that a Metadata response gives its topics, and {@link Errors#REPLICA_NOT_AVAILABLE} for one that is out of reach. */
    public static Set<Errors> topicErrors(RawMessage response) {
        short version = response.version();
        ByteBuffer in = response.body();
        for (BoundField field : MetadataResponseData.SCHEMAS[version].fields()) {
            if (field.def.name.equals("topics")) {
                break;
            }
            field.def.type.read(in);
        }
        Readable reader = new ByteBufferAccessor(in);
        Set<Errors> errors = EnumSet.noneOf(Errors.class);
        for (int left = readCount(reader, version); left > 0; left--) {
            MetadataResponseTopic topic = new MetadataResponseTopic(reader, version);
            errors.add(isOutOfReach(topic) ? Errors.REPLICA_NOT_AVAILABLE : Errors.forCode(topic.errorCode()));
        }
        return errors;
    }

    /** The node couldn't ask its owner, so it has no id and may not exist yet. Its clients must go on asking. */
    private static boolean isOutOfReach(MetadataResponseTopic topic) {
        return topic.partitions().size() == 1
                && topic.partitions().get(0).leaderId() < 0
                && !topic.partitions().get(0).replicaNodes().isEmpty();
    }

    public DescribeClusterResponseData cluster(RawMessage response) {
        DescribeClusterResponseData cluster = response.parse(new DescribeClusterResponseData());
        if (cluster.errorCode() == Errors.NONE.code()) {
            cluster.setControllerId(id).brokers().clear();
            cluster.brokers()
                    .add(new DescribeClusterBroker()
                            .setBrokerId(id)
                            .setHost(address.host())
                            .setPort(address.port()));
        }
        return cluster;
    }

    private static MetadataResponseBroker broker(int id, Address address) {
        return new MetadataResponseBroker()
                .setNodeId(id)
                .setHost(address.host())
                .setPort(address.port());
    }

    private static List<MetadataResponseTopic> lacking(
            Collection<MetadataResponseTopic> wanted, ByteBuffer topics, short version) {
        Map<String, MetadataResponseTopic> byName = new LinkedHashMap<>();
        wanted.forEach(topic -> byName.put(topic.name(), topic));
        Readable reader = new ByteBufferAccessor(topics);
        for (int left = readCount(reader, version); left > 0 && !byName.isEmpty(); left--) {
            byName.remove(new MetadataResponseTopic(reader, version).name());
        }
        return List.copyOf(byName.values());
    }

    private void copyTopics(ByteBuffer in, List<MetadataResponseTopic> more, ByteArrayOutputStream out, short version) {
        Readable reader = new ByteBufferAccessor(in);
        int count = readCount(reader, version);
        writeCount(count + more.size(), out, version);
        for (int i = 0; i < count + more.size(); i++) {
            MetadataResponseTopic topic = i < count ? new MetadataResponseTopic(reader, version) : more.get(i - count);
            if (isOutOfReach(topic)) {
                topic.partitions().get(0).setLeaderEpoch(-1);
            } else {
                topic.partitions().forEach(this::lead);
            }
            write(topic, out, version);
        }
    }

    /** Also while it has no owner: the gateway holds requests until there is one. Without an epoch, a move is no news. */
    private void lead(MetadataResponsePartition partition) {
        partition
                .setErrorCode(Errors.NONE.code())
                .setLeaderId(id)
                .setLeaderEpoch(-1)
                .setReplicaNodes(ledHere(partition.replicaNodes()))
                .setIsrNodes(ledHere(partition.isrNodes()));
    }

    /** The other replicas stay, so that tools count the copies rightly. No client connects to a replica. */
    private List<Integer> ledHere(List<Integer> replicas) {
        return Stream.concat(Stream.of(id), replicas.stream().skip(1)).toList();
    }

    private static int readCount(Readable reader, short version) {
        return version >= FIRST_FLEXIBLE_METADATA ? reader.readUnsignedVarint() - 1 : reader.readInt();
    }

    private static void writeCount(int count, ByteArrayOutputStream out, short version) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
        if (version >= FIRST_FLEXIBLE_METADATA) {
            ByteUtils.writeUnsignedVarint(count + 1, bytes);
        } else {
            bytes.putInt(count);
        }
        write(bytes.flip(), out);
    }

    private static void write(Message message, ByteArrayOutputStream out, short version) {
        write(MessageUtil.toByteBufferAccessor(message, version).buffer(), out);
    }

    private static void write(ByteBuffer bytes, ByteArrayOutputStream out) {
        out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    }
}
