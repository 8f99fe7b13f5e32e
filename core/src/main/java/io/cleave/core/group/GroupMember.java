package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is stored of a member. Its subscription is not, since a hundred members may each name 40,000 topics, and a
 * rebalance has every member send it again. A digest is enough to tell whether it has changed. See also {@link ShownSubscriptions}.
 *
 * @param instanceId a static member's name, or empty
 * @param protocols the assignors that it supports, with the one that it prefers first
 */
public record GroupMember(
        String id,
        String instanceId,
        Client client,
        List<String> protocols,
        long subscriptionDigest,
        Bytes assignment) {

    /** Who a member is, and how long it may take. */
    public record Client(String id, String host, int sessionTimeoutMs, int rebalanceTimeoutMs) {}

    static GroupMember read(ByteReader in) {
        String id = in.string();
        String instanceId = in.string();
        Client client = new Client(in.string(), in.string(), in.int32(), in.int32());
        List<String> protocols = Stream.generate(in::string).limit(in.count()).toList();
        return new GroupMember(id, instanceId, client, protocols, in.int64(), Bytes.wrap(in.sized()));
    }

    void writeTo(ByteWriter out) {
        out.string(id).string(instanceId).string(client.id()).string(client.host());
        out.int32(client.sessionTimeoutMs()).int32(client.rebalanceTimeoutMs()).varint(protocols.size());
        protocols.forEach(out::string);
        out.int64(subscriptionDigest).sized(assignment.array());
    }

    boolean isStatic() {
        return !instanceId.isEmpty();
    }

    GroupMember withAssignment(Bytes other) {
        return new GroupMember(id, instanceId, client, protocols, subscriptionDigest, other);
    }
}
