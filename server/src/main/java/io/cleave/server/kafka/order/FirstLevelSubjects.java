package io.cleave.server.kafka.order;

import static io.cleave.server.kafka.order.Sender.hash;

import io.cleave.core.access.Permission;
import io.cleave.core.group.GroupIds;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Set;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.types.Struct;

/** The offsets or records that a request changes, as the hashes by which commit 5ad369d knows them. None of them may change. */
final class FirstLevelSubjects {
    static final Set<Api> REQUESTS =
            Set.of(Api.OFFSET_COMMIT, Api.OFFSET_DELETE, Api.DELETE_GROUPS, Api.DELETE_RECORDS);

    private static final int TOPICS = 0;
    private static final int MEMBERS = 1;
    private static final int OFFSETS = 2;
    private static final int ASKERS_PER_TOKEN = 1024;

    final LongList keys = new LongArrayList();

    /** Stands for the client at a node that has forgotten a key. */
    final long asker;

    final int kind;

    private final KafkaRequest request;
    private final long client;

    /** @param namedKey what the gateway calls its client */
    FirstLevelSubjects(KafkaRequest request, long namedKey) {
        this.request = request;
        String token = request.access().principalName();
        client = hash(token, namedKey);
        asker = hash(token, "", Math.floorMod(client, ASKERS_PER_TOKEN));
        kind = switch (request.api()) {
            case OFFSET_COMMIT -> addCommit();
            case OFFSET_DELETE -> addOffsetDeletion();
            case DELETE_GROUPS -> addGroupDeletions();
            case DELETE_RECORDS -> addRecordDeletions();
            default -> throw new IllegalArgumentException(request.api() + " changes no offsets or records");
        };
    }

    private int addCommit() {
        OffsetCommitRequestData asked = request.parse(new OffsetCommitRequestData());
        if (!mayUse(asked.groupId())) {
            return OFFSETS;
        }
        long group = GroupIds.hash(asked.groupId());
        if (!asked.memberId().isEmpty()) {
            keys.add(hash("commit", group, asked.memberId()));
            return MEMBERS;
        }
        for (var topic : asked.topics()) {
            long name = topic(topic.name());
            topic.partitions().forEach(each -> addOffset(group, name, each.partitionIndex()));
        }
        return OFFSETS;
    }

    private int addOffsetDeletion() {
        Struct asked = SchemaReader.read(request, OffsetDeleteRequestData.SCHEMAS);
        if (mayUse(asked.getString("group_id"))) {
            long group = GroupIds.hash(asked.getString("group_id"));
            for (Struct topic : SchemaReader.structs(asked, "topics")) {
                long name = topic(topic.getString("name"));
                SchemaReader.structs(topic, "partitions")
                        .forEach(each -> addOffset(group, name, each.getInt("partition_index")));
            }
        }
        return OFFSETS;
    }

    private int addGroupDeletions() {
        request.parse(new DeleteGroupsRequestData()).groupsNames().stream()
                .filter(this::mayUse)
                .forEach(group -> keys.add(hash(client, "group", group)));
        return OFFSETS;
    }

    private int addRecordDeletions() {
        for (var topic : request.parse(new DeleteRecordsRequestData()).topics()) {
            if (request.access().scope().permits(Permission.MANAGE, topic.name())) {
                long name = topic(topic.name());
                topic.partitions().forEach(each -> keys.add(hash(client, "records", name, each.partitionIndex())));
            }
        }
        return TOPICS;
    }

    private void addOffset(long group, long topic, int partition) {
        keys.add(hash(client, "offset", group, topic, partition));
    }

    private boolean mayUse(String group) {
        return request.access().scope().permits(Permission.USE_GROUP, group);
    }

    private static long topic(String name) {
        return hash("life", name);
    }
}
