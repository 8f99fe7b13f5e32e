package io.cleave.server.kafka.order;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cleave.common.Tags;
import io.cleave.core.access.Permission;
import io.cleave.core.group.GroupIds;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/**
 * What one request changes, as hashed keys. Each key includes who asks: a group's member, or else the client. So it is only
 * ever a client's own later request that overtakes its earlier one, and clients that share a topic don't disturb each other.
 * A long name is hashed once, however many partitions or settings follow it.
 */
final class Subjects {

    /** Each is remembered apart, so that a flood of one pushes out none of another. Nodes send each other the ordinals. */
    enum Kind {
        TOPICS,
        MEMBERS,
        OFFSETS
    }

    Kind kind = Kind.TOPICS;

    /** False if it can cost no more than a rebalance, which kafkajs also pays for a refusal, after 10 s without commits. */
    boolean yieldsToMoves = true;

    /** What this request has the last word on, over older connections. */
    final LongList decides = new LongArrayList();

    /** A younger connection's word on any of these overtakes it. */
    final LongList yieldsOn = new LongArrayList();

    /** The hashes on the ring that only their owner serves this request for. */
    final LongList places = new LongArrayList();

    /** What it edits, and how, as in {@link io.cleave.core.protocol.Directory.Edited}. */
    final LongList settings = new LongArrayList();

    final LongList edits = new LongArrayList();
    final LongList others = new LongArrayList();

    /** Its edits and those others, each of which is meant for one life of a topic. */
    final LongList changes = new LongArrayList();

    /** For each of those, its topic. */
    final LongList topics = new LongArrayList();

    /** Those topics, and the ones that it deletes. */
    final LongList touched = new LongArrayList();

    /** The topics for which it commits offsets. */
    final LongList committed = new LongArrayList();

    private final KafkaRequest request;
    private final long client;

    Subjects(KafkaRequest request, long client) {
        this.request = request;
        this.client = client;
        switch (request.api()) {
            // Whoever deletes a topic, a producer that is still running may create it again.
            case METADATA -> {}
            case CREATE_TOPICS -> addCreations(CreateTopicsRequestData.SCHEMAS);
            case CREATE_PARTITIONS -> addCreations(CreatePartitionsRequestData.SCHEMAS);
            case DELETE_TOPICS -> addDeletions();
            case DELETE_RECORDS -> addRecordDeletions();
            case ALTER_CONFIGS -> addEdits(AlterConfigsRequestData.SCHEMAS, true);
            case INCREMENTAL_ALTER_CONFIGS -> addEdits(IncrementalAlterConfigsRequestData.SCHEMAS, false);
            case JOIN_GROUP -> addJoin();
            case LEAVE_GROUP -> addLeave();
            case OFFSET_COMMIT -> addCommit();
            case OFFSET_DELETE -> addOffsetDeletion();
            case DELETE_GROUPS -> addGroupDeletions();
            default -> throw new IllegalArgumentException("nobody has said what " + request.api() + " changes");
        }
    }

    static long key(Object... parts) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (Object part : parts) {
            hasher.putString(String.valueOf(part), StandardCharsets.UTF_8).putByte((byte) 0);
        }
        return hasher.hash().asLong();
    }

    static long topic(String name) {
        return key("life", name);
    }

    /** Stands for the topic in the news that a change has found it missing. */
    static long absence(long topic) {
        return ~topic;
    }

    /** The length of the longest list that is noted or told. */
    int size() {
        return Math.max(decides.size(), changes.size());
    }

    boolean mayDeleteRecords() {
        return !edits.isEmpty() || request.api() == Api.DELETE_RECORDS;
    }

    /** What is refused anyway changes nothing, and takes no room in anybody's memory. */
    private boolean mayChange(Permission needed, String name) {
        return (needed.isForGroups() ? GroupIds.isLegal(name) : TopicNames.isLegal(name))
                && request.access().scope().permits(needed, name);
    }

    private void addChange(long topic, long change, LongList list) {
        list.add(change);
        changes.add(change);
        topics.add(topic);
        touched.add(topic);
    }

    private void contest(long key) {
        decides.add(key);
        yieldsOn.add(key);
    }

    private long topicDeletion(String topic) {
        return key(client, "topic", topic);
    }

    private long groupDeletion(String group) {
        return key(client, "group", group);
    }

    private long offset(long group, long topic, int partition) {
        return key(client, "offset", group, topic, partition);
    }

    private void addCreations(Schema[] schemas) {
        Struct asked = SchemaReader.read(request, schemas);
        if (!(Boolean) asked.get("validate_only")) {
            for (Struct topic : SchemaReader.structs(asked, "topics")) {
                String name = topic.getString("name");
                Permission needed = request.api() == Api.CREATE_TOPICS ? Permission.WRITE : Permission.MANAGE;
                if (mayChange(needed, name)) {
                    yieldsOn.add(topicDeletion(name));
                    addChange(topic(name), key(client, request.api(), name), others);
                }
            }
        }
    }

    /** The controller orders deletions among themselves. */
    private void addDeletions() {
        DeleteTopicsRequestData asked = request.parse(new DeleteTopicsRequestData());
        asked.topicNames().forEach(this::addDeletion);
        asked.topics().stream().filter(topic -> topic.name() != null).forEach(topic -> addDeletion(topic.name()));
    }

    private void addDeletion(String name) {
        if (mayChange(Permission.MANAGE, name)) {
            decides.add(topicDeletion(name));
            touched.add(topic(name));
        }
    }

    private void addRecordDeletions() {
        for (var topic : request.parse(new DeleteRecordsRequestData()).topics()) {
            if (!mayChange(Permission.MANAGE, topic.name())) {
                continue;
            }
            yieldsOn.add(topicDeletion(topic.name()));
            long name = topic(topic.name());
            long place = TopicNames.hash(topic.name());
            for (var partition : topic.partitions()) {
                long key = key(client, "records", name, partition.partitionIndex());
                decides.add(key);
                addChange(name, key, others);
                // A gateway may have looked the end up for a request that reached it late.
                if (partition.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.FOUND_END)) {
                    yieldsOn.add(key);
                }
                if (partition.offset() == RecordDeletion.END) {
                    yieldsOn.add(key);
                    places.add(TopicNames.hashOfPartition(place, partition.partitionIndex()));
                }
            }
        }
    }

    private void addEdits(Schema[] schemas, boolean replacesAll) {
        Struct asked = SchemaReader.read(request, schemas);
        if ((Boolean) asked.get("validate_only")) {
            return;
        }
        for (Struct resource : SchemaReader.structs(asked, "resources")) {
            String topic = resource.getString("resource_name");
            Map<String, String> values = new HashMap<>();
            if (replacesAll) {
                Arrays.stream(TopicSetting.values()).forEach(setting -> values.put(setting.key(), null));
            }
            SchemaReader.structs(resource, "configs")
                    .forEach(each -> values.put(each.getString("name"), each.getString("value")));
            if (mayChange(Permission.MANAGE, topic)) {
                long name = topic(topic);
                yieldsOn.add(topicDeletion(topic));
                values.forEach((setting, value) -> addEdit(name, setting, value));
            }
        }
    }

    private void addEdit(long topic, String setting, @Nullable String value) {
        contest(key(client, "setting", topic, setting));
        settings.add(key(topic, setting));
        addChange(topic, key(client, "edit", topic, setting, String.valueOf(value)), edits);
    }

    private void addJoin() {
        kind = Kind.MEMBERS;
        JoinGroupRequestData asked = request.parse(new JoinGroupRequestData());
        if (!mayChange(Permission.USE_GROUP, asked.groupId())) {
            return;
        }
        long group = GroupIds.hash(asked.groupId());
        places.add(group);
        yieldsToMoves = asked.memberId().isEmpty() && asked.groupInstanceId() != null;
        if (!asked.memberId().isEmpty()) {
            contest(key("join", group, asked.memberId()));
        } else if (asked.groupInstanceId() != null) {
            // Such a join fences whoever has the instance's place.
            contest(key("join as instance", group, asked.groupInstanceId()));
        }
    }

    private void addLeave() {
        kind = Kind.MEMBERS;
        LeaveGroupRequestData asked = request.parse(new LeaveGroupRequestData());
        if (!mayChange(Permission.USE_GROUP, asked.groupId())) {
            return;
        }
        long group = GroupIds.hash(asked.groupId());
        places.add(group);
        // A member's id is never used again, but an instance's is.
        asked.members().stream()
                .filter(member -> member.memberId().isEmpty())
                .forEach(member -> contest(key(client, "leave", group, member.groupInstanceId())));
    }

    private void addCommit() {
        kind = Kind.MEMBERS;
        OffsetCommitRequestData asked = request.parse(new OffsetCommitRequestData());
        if (!mayChange(Permission.USE_GROUP, asked.groupId())) {
            return;
        }
        long group = GroupIds.hash(asked.groupId());
        places.add(group);
        asked.topics().forEach(topic -> committed.add(topic(topic.name())));
        if (!asked.memberId().isEmpty()) {
            // Generations order the commits of different members.
            contest(key("commit", group, asked.memberId()));
            return;
        }
        kind = Kind.OFFSETS;
        yieldsOn.add(groupDeletion(asked.groupId()));
        for (var topic : asked.topics()) {
            long name = topic(topic.name());
            topic.partitions().forEach(each -> contest(offset(group, name, each.partitionIndex())));
        }
    }

    private void addOffsetDeletion() {
        kind = Kind.OFFSETS;
        Struct asked = SchemaReader.read(request, OffsetDeleteRequestData.SCHEMAS);
        if (!mayChange(Permission.USE_GROUP, asked.getString("group_id"))) {
            return;
        }
        long group = GroupIds.hash(asked.getString("group_id"));
        places.add(group);
        for (Struct topic : SchemaReader.structs(asked, "topics")) {
            long name = topic(topic.getString("name"));
            SchemaReader.structs(topic, "partitions")
                    .forEach(each -> contest(offset(group, name, each.getInt("partition_index"))));
        }
    }

    private void addGroupDeletions() {
        kind = Kind.OFFSETS;
        for (String group : request.parse(new DeleteGroupsRequestData()).groupsNames()) {
            if (mayChange(Permission.USE_GROUP, group)) {
                places.add(GroupIds.hash(group));
                contest(groupDeletion(group));
            }
        }
    }
}
