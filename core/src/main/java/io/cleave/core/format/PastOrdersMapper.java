package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.TableProto;
import io.cleave.core.table.PastOrders;

/** What the table remembers of operators' orders, to and from {@code table.proto}. */
final class PastOrdersMapper {

    private PastOrdersMapper() {}

    static TableProto.PastOrders toProto(PastOrders orders) {
        var proto = TableProto.PastOrders.newBuilder().setForgottenUpTo(orders.forgottenUpTo());
        for (PastOrders.Latest latest : orders.latest()) {
            proto.addLatestBuilder()
                    .setSubject(latest.subject())
                    .setVersion(latest.version())
                    .setNextId(latest.nextId());
        }
        for (PastOrders.UsedKey key : orders.keys()) {
            proto.addKeysBuilder().setDigest(key.digest()).setSplit(key.split()).setCompleted(key.completed());
        }
        return proto.build();
    }

    static PastOrders fromProto(TableProto.PastOrders proto) {
        return new PastOrders(
                map(
                        proto.getLatestList(),
                        latest -> new PastOrders.Latest(latest.getSubject(), latest.getVersion(), latest.getNextId())),
                proto.getForgottenUpTo(),
                map(
                        proto.getKeysList(),
                        key -> new PastOrders.UsedKey(key.getDigest(), key.getSplit(), key.getCompleted())));
    }
}
