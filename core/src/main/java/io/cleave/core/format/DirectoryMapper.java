package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.ByteString;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Messages about topics that other nodes own, to and from {@code directory.proto}. */
final class DirectoryMapper {

    private DirectoryMapper() {}

    static DirectoryProto.Directory toProto(Directory directory) {
        var proto = DirectoryProto.Directory.newBuilder();
        if (directory instanceof Directory.Manage manage) {
            proto.setManage(toProto(manage));
        } else if (directory instanceof Directory.Managed managed) {
            proto.setManaged(toProto(managed));
        } else if (directory instanceof Directory.ListTopics listTopics) {
            proto.setListTopics(ListingMapper.toProto(listTopics));
        } else if (directory instanceof Directory.Listed listed) {
            proto.setListed(ListingMapper.toProto(listed));
        } else if (directory instanceof Directory.NotListed notListed) {
            proto.setNotListed(ListingMapper.toProto(notListed));
        } else if (directory instanceof Directory.ListGroups question) {
            proto.getListGroupsBuilder().setId(question.id()).addAllRanges(map(question.ranges(), RingMapper::toProto));
        } else if (directory instanceof Directory.GroupsListed page) {
            proto.setGroupsListed(GroupLagMapper.toProto(page));
        } else if (directory instanceof Directory.Detour detour) {
            proto.getDetourBuilder()
                    .setOrigin(detour.origin())
                    .setDestination(detour.destination())
                    .setMessage(ByteString.copyFrom(detour.message()));
        } else if (directory instanceof Directory.WillYouList question) {
            proto.getWillYouListBuilder()
                    .setId(question.id())
                    .setClient(question.client())
                    .setListerJoinedAt(question.listerJoinedAt());
        } else if (directory instanceof Directory.ListPromised promised) {
            proto.setListPromised(GroupQuestionMapper.toProto(promised));
        } else if (directory instanceof Directory.PassedDescribe passed) {
            proto.getPassedDescribeBuilder()
                    .setId(passed.id())
                    .setGroup(passed.group())
                    .setMaxBytes(passed.maxBytes());
        } else if (directory instanceof Directory.Described described) {
            proto.setDescribed(GroupQuestionMapper.toProto(described));
        } else if (directory instanceof Directory.ListLags listLags) {
            proto.getListLagsBuilder().setId(listLags.id()).setLimit(listLags.limit());
        } else if (directory instanceof Directory.Lags lags) {
            proto.setLags(GroupLagMapper.toProto(lags));
        } else if (directory instanceof Directory.ReadEnds readEnds) {
            proto.getReadEndsBuilder()
                    .setId(readEnds.id())
                    .addAllPartitions(map(readEnds.partitions(), DirectoryMapper::toProto));
        } else if (directory instanceof Directory.AskUptime question) {
            proto.getAskUptimeBuilder().setAskerLog(question.askerLog());
        } else if (directory instanceof Directory.Uptime uptime) {
            proto.getUptimeBuilder().setAskerLog(uptime.askerLog()).setNanos(uptime.nanos());
        } else if (directory instanceof Directory.LogNote sent) {
            proto.setLogNote(NoticeMapper.toProto(sent.note()));
        } else if (directory instanceof Directory.PassedHeartbeat passed) {
            proto.getPassedHeartbeatBuilder()
                    .setId(passed.id())
                    .setGroup(passed.group())
                    .setMember(passed.member())
                    .setGeneration(passed.generation());
        } else if (directory instanceof Directory.PassedLeave passed) {
            proto.getPassedLeaveBuilder()
                    .setId(passed.id())
                    .setGroup(passed.group())
                    .setMember(passed.member());
        } else if (directory instanceof Directory.WillYouRoute question) {
            proto.setWillYouRoute(RoutingMapper.toProto(question));
        } else if (directory instanceof Directory.AskKafkaPort question) {
            proto.getAskKafkaPortBuilder().setId(question.id());
        } else if (directory instanceof Directory.KafkaPort answer) {
            proto.getKafkaPortBuilder().setId(answer.id()).setPort(answer.port());
        } else if (directory instanceof Directory.AskRefusals question) {
            proto.setAskRefusals(RoutingMapper.toProto(question));
        } else if (directory instanceof Directory.Refusals answer) {
            proto.setRefusals(RoutingMapper.toProto(answer));
        } else if (directory instanceof Directory.RoutingAnswer answer) {
            proto.getRoutingAnswerBuilder().setId(answer.id()).setRoutes(answer.routes());
        } else if (directory instanceof Directory.PassedFetch passed) {
            proto.setPassedFetch(PassedFetchMapper.toProto(passed));
        } else if (directory instanceof Directory.PassedChange passed) {
            proto.setPassedChange(PassedFetchMapper.toProto(passed));
        } else if (directory instanceof Directory.ChangeAnswer answer) {
            proto.setChangeAnswer(PassedFetchMapper.toProto(answer));
        } else if (directory instanceof Directory.FetchAnswer answer) {
            proto.setFetchAnswer(PassedFetchMapper.toProto(answer));
        } else if (directory instanceof Directory.HeartbeatAnswer answer) {
            proto.getHeartbeatAnswerBuilder().setId(answer.id()).setKafkaError(answer.kafkaError());
        } else if (directory instanceof Directory.Ends ends) {
            proto.getEndsBuilder().setId(ends.id()).addAllOffsets(ends.offsets());
        } else {
            throw new IllegalArgumentException("no format for " + directory.getClass());
        }
        return proto.build();
    }

    static Directory fromProto(DirectoryProto.Directory proto) {
        return switch (proto.getKindCase()) {
            case MANAGE -> fromProto(proto.getManage());
            case MANAGED -> fromProto(proto.getManaged());
            case LIST_TOPICS -> ListingMapper.fromProto(proto.getListTopics());
            case LISTED -> ListingMapper.fromProto(proto.getListed());
            case NOT_LISTED -> ListingMapper.fromProto(proto.getNotListed());
            case LIST_GROUPS ->
                new Directory.ListGroups(
                        proto.getListGroups().getId(),
                        map(proto.getListGroups().getRangesList(), RingMapper::fromProto));
            case GROUPS_LISTED -> GroupLagMapper.fromProto(proto.getGroupsListed());
            case DETOUR ->
                new Directory.Detour(
                        proto.getDetour().getOrigin(),
                        proto.getDetour().getDestination(),
                        proto.getDetour().getMessage().toByteArray());
            case WILL_YOU_LIST ->
                new Directory.WillYouList(
                        proto.getWillYouList().getId(),
                        proto.getWillYouList().getClient(),
                        proto.getWillYouList().getListerJoinedAt());
            case LIST_PROMISED -> GroupQuestionMapper.fromProto(proto.getListPromised());
            case PASSED_DESCRIBE ->
                new Directory.PassedDescribe(
                        proto.getPassedDescribe().getId(),
                        proto.getPassedDescribe().getGroup(),
                        proto.getPassedDescribe().getMaxBytes());
            case DESCRIBED -> GroupQuestionMapper.fromProto(proto.getDescribed());
            case LIST_LAGS ->
                new Directory.ListLags(
                        proto.getListLags().getId(), proto.getListLags().getLimit());
            case LAGS -> GroupLagMapper.fromProto(proto.getLags());
            case READ_ENDS ->
                new Directory.ReadEnds(
                        proto.getReadEnds().getId(),
                        map(proto.getReadEnds().getPartitionsList(), DirectoryMapper::fromProto));
            case ENDS ->
                new Directory.Ends(
                        proto.getEnds().getId(), List.copyOf(proto.getEnds().getOffsetsList()));
            case ASK_UPTIME -> new Directory.AskUptime(proto.getAskUptime().getAskerLog());
            case UPTIME ->
                new Directory.Uptime(
                        proto.getUptime().getAskerLog(), proto.getUptime().getNanos());
            case LOG_NOTE -> new Directory.LogNote(NoticeMapper.fromProto(proto.getLogNote()));
            case PASSED_HEARTBEAT ->
                new Directory.PassedHeartbeat(
                        proto.getPassedHeartbeat().getId(),
                        proto.getPassedHeartbeat().getGroup(),
                        proto.getPassedHeartbeat().getMember(),
                        proto.getPassedHeartbeat().getGeneration());
            case WILL_YOU_ROUTE -> RoutingMapper.fromProto(proto.getWillYouRoute());
            case ASK_KAFKA_PORT ->
                new Directory.AskKafkaPort(proto.getAskKafkaPort().getId());
            case KAFKA_PORT ->
                new Directory.KafkaPort(
                        proto.getKafkaPort().getId(), proto.getKafkaPort().getPort());
            case ASK_REFUSALS -> RoutingMapper.fromProto(proto.getAskRefusals());
            case REFUSALS -> RoutingMapper.fromProto(proto.getRefusals());
            case ROUTING_ANSWER ->
                new Directory.RoutingAnswer(
                        proto.getRoutingAnswer().getId(),
                        proto.getRoutingAnswer().getRoutes());
            case PASSED_LEAVE ->
                new Directory.PassedLeave(
                        proto.getPassedLeave().getId(),
                        proto.getPassedLeave().getGroup(),
                        proto.getPassedLeave().getMember());
            case PASSED_FETCH -> PassedFetchMapper.fromProto(proto.getPassedFetch());
            case PASSED_CHANGE -> PassedFetchMapper.fromProto(proto.getPassedChange());
            case CHANGE_ANSWER -> PassedFetchMapper.fromProto(proto.getChangeAnswer());
            case FETCH_ANSWER -> PassedFetchMapper.fromProto(proto.getFetchAnswer());
            case HEARTBEAT_ANSWER ->
                new Directory.HeartbeatAnswer(
                        proto.getHeartbeatAnswer().getId(),
                        proto.getHeartbeatAnswer().getKafkaError());
            case TOLD, HEARD, KIND_NOT_SET -> throw new UnknownCaseException("directory message");
        };
    }

    static DirectoryProto.ReadEnds.PartitionRef toProto(PartitionRef partition) {
        return DirectoryProto.ReadEnds.PartitionRef.newBuilder()
                .setTopic(partition.topic())
                .setIndex(partition.index())
                .setHash(partition.hash())
                .setLife(partition.life())
                .build();
    }

    static PartitionRef fromProto(DirectoryProto.ReadEnds.PartitionRef proto) {
        return new PartitionRef(proto.getTopic(), proto.getIndex(), proto.getHash(), proto.getLife());
    }

    private static DirectoryProto.Manage toProto(Directory.Manage manage) {
        return DirectoryProto.Manage.newBuilder()
                .setId(manage.id())
                .setSender(manage.senderLog())
                .addAllOrders(map(manage.orders(), DirectoryMapper::toProto))
                .build();
    }

    private static Directory.Manage fromProto(DirectoryProto.Manage proto) {
        return new Directory.Manage(
                proto.getId(), map(proto.getOrdersList(), DirectoryMapper::fromProto), proto.getSender());
    }

    private static DirectoryProto.TopicOrder toProto(TopicOrder order) {
        PartitionRef partition = order.partition();
        var proto = DirectoryProto.TopicOrder.newBuilder()
                .setAction(toProto(order.action()))
                .setTopic(partition.topic())
                .setIndex(partition.index())
                .setHash(partition.hash())
                .setLife(partition.life())
                .setCount(order.count())
                .setToken(order.token())
                .addAllGiven(toProto(order.edit().given()));
        order.edit().removed().stream().sorted().forEach(setting -> proto.addRemoved(setting.key()));
        if (!order.settings().equals(TopicSettings.NONE)) {
            proto.setSettings(toProto(order.settings()));
        }
        if (order.asker() != null) {
            proto.setAsker(AskerMapper.toProto(order.asker()));
        }
        return proto.build();
    }

    private static TopicOrder fromProto(DirectoryProto.TopicOrder proto) {
        PartitionRef partition = new PartitionRef(proto.getTopic(), proto.getIndex(), proto.getHash(), proto.getLife());
        return new TopicOrder(
                fromProto(proto.getAction()),
                partition,
                proto.getCount(),
                proto.getToken(),
                fromProto(proto.getSettings()),
                new SettingsEdit(
                        settingsIn(proto.getGivenList()),
                        new TreeSet<>(map(proto.getRemovedList(), DirectoryMapper::settingWith))),
                proto.hasAsker() ? AskerMapper.fromProto(proto.getAsker()) : null);
    }

    private static DirectoryProto.TopicSettings toProto(TopicSettings settings) {
        return DirectoryProto.TopicSettings.newBuilder()
                .setVersion(settings.version())
                .addAllValues(toProto(settings.values()))
                .addAllTickets(toProto(settings.tickets()))
                .setPartitions(settings.partitions())
                .build();
    }

    private static TopicSettings fromProto(DirectoryProto.TopicSettings proto) {
        return proto.getVersion() <= 0
                ? TopicSettings.NONE.withPartitions(proto.getPartitions())
                : new TopicSettings(
                        proto.getVersion(),
                        settingsIn(proto.getValuesList()),
                        settingsIn(proto.getTicketsList()),
                        proto.getPartitions());
    }

    private static List<DirectoryProto.TopicSettingValue> toProto(Map<TopicSetting, Long> values) {
        return values.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(each -> DirectoryProto.TopicSettingValue.newBuilder()
                        .setKey(each.getKey().key())
                        .setValue(each.getValue())
                        .build())
                .toList();
    }

    private static Map<TopicSetting, Long> settingsIn(List<DirectoryProto.TopicSettingValue> protos) {
        Map<TopicSetting, Long> values = new EnumMap<>(TopicSetting.class);
        protos.forEach(each -> values.put(settingWith(each.getKey()), each.getValue()));
        return values;
    }

    private static TopicSetting settingWith(String key) {
        return TopicSetting.withKey(key).orElseThrow(() -> new UnknownCaseException("topic setting"));
    }

    private static DirectoryProto.TopicResult toProto(TopicResult result) {
        var proto = DirectoryProto.TopicResult.newBuilder()
                .setOutcome(toProto(result.outcome()))
                .setToken(result.token())
                .setLoggedBytes(result.loggedBytes());
        if (result.topic() != null) {
            proto.setTopic(toProto(result.topic()));
        }
        if (!result.settings().equals(TopicSettings.NONE)) {
            proto.setSettings(toProto(result.settings()));
        }
        if (!result.clock().equals(OwnerClock.NONE)) {
            proto.setClock(AskerMapper.toProto(result.clock()));
        }
        return proto.build();
    }

    private static TopicResult fromProto(DirectoryProto.TopicResult proto) {
        return new TopicResult(
                fromProto(proto.getOutcome()),
                proto.hasTopic() ? fromProto(proto.getTopic()) : null,
                proto.getToken(),
                fromProto(proto.getSettings()),
                proto.hasClock() ? AskerMapper.fromProto(proto.getClock()) : OwnerClock.NONE,
                proto.getLoggedBytes());
    }

    static DirectoryProto.TopicInfo toProto(TopicInfo topic) {
        return DirectoryProto.TopicInfo.newBuilder()
                .setName(topic.name())
                .setLife(topic.life())
                .setPartitions(topic.partitions())
                .build();
    }

    static TopicInfo fromProto(DirectoryProto.TopicInfo proto) {
        return new TopicInfo(proto.getName(), proto.getLife(), proto.getPartitions());
    }

    private static DirectoryProto.TopicAction toProto(TopicAction topicAction) {
        return switch (topicAction) {
            case CHECK -> DirectoryProto.TopicAction.TOPIC_ACTION_CHECK;
            case CREATE -> DirectoryProto.TopicAction.TOPIC_ACTION_CREATE;
            case CONFIGURE -> DirectoryProto.TopicAction.TOPIC_ACTION_CONFIGURE;
            case GROW -> DirectoryProto.TopicAction.TOPIC_ACTION_GROW;
            case PREPARE_PARTITION -> DirectoryProto.TopicAction.TOPIC_ACTION_PREPARE_PARTITION;
            case CREATE_PARTITION -> DirectoryProto.TopicAction.TOPIC_ACTION_CREATE_PARTITION;
            case DELETE -> DirectoryProto.TopicAction.TOPIC_ACTION_DELETE;
        };
    }

    private static TopicAction fromProto(DirectoryProto.TopicAction proto) {
        return switch (proto) {
            case TOPIC_ACTION_CHECK -> TopicAction.CHECK;
            case TOPIC_ACTION_CREATE -> TopicAction.CREATE;
            case TOPIC_ACTION_CONFIGURE -> TopicAction.CONFIGURE;
            case TOPIC_ACTION_GROW -> TopicAction.GROW;
            case TOPIC_ACTION_PREPARE_PARTITION -> TopicAction.PREPARE_PARTITION;
            case TOPIC_ACTION_CREATE_PARTITION -> TopicAction.CREATE_PARTITION;
            case TOPIC_ACTION_DELETE -> TopicAction.DELETE;
            case TOPIC_ACTION_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("topic action");
        };
    }

    private static DirectoryProto.Managed toProto(Directory.Managed managed) {
        return DirectoryProto.Managed.newBuilder()
                .setId(managed.id())
                .addAllResults(map(managed.results(), DirectoryMapper::toProto))
                .build();
    }

    private static Directory.Managed fromProto(DirectoryProto.Managed proto) {
        return new Directory.Managed(proto.getId(), map(proto.getResultsList(), DirectoryMapper::fromProto));
    }

    static DirectoryProto.Outcome toProto(Outcome outcome) {
        return switch (outcome) {
            case OK -> DirectoryProto.Outcome.OUTCOME_OK;
            case NOT_OWNER -> DirectoryProto.Outcome.OUTCOME_NOT_OWNER;
            case DISK_FULL -> DirectoryProto.Outcome.OUTCOME_DISK_FULL;
            case TOO_MANY_CARRIERS -> DirectoryProto.Outcome.OUTCOME_TOO_MANY_CARRIERS;
            case IS_FEED -> DirectoryProto.Outcome.OUTCOME_IS_FEED;
            case FEED_LAGS -> DirectoryProto.Outcome.OUTCOME_FEED_LAGS;
            case NO_MEMBER -> DirectoryProto.Outcome.OUTCOME_NO_MEMBER;
            case KEY_MISSING -> DirectoryProto.Outcome.OUTCOME_KEY_MISSING;
            case TOO_FAR_AHEAD -> DirectoryProto.Outcome.OUTCOME_TOO_FAR_AHEAD;
            case TOO_LARGE -> DirectoryProto.Outcome.OUTCOME_TOO_LARGE;
            case TOPIC_QUOTA_EXCEEDED -> DirectoryProto.Outcome.OUTCOME_TOPIC_QUOTA_EXCEEDED;
            case LATE -> DirectoryProto.Outcome.OUTCOME_LATE;
            case NOT_IN_TRANSACTION -> DirectoryProto.Outcome.OUTCOME_NOT_IN_TRANSACTION;
            case WRONG_TRANSACTIONAL_ID -> DirectoryProto.Outcome.OUTCOME_WRONG_TRANSACTIONAL_ID;
            case TOO_MANY_PARTICIPANTS -> DirectoryProto.Outcome.OUTCOME_TOO_MANY_PARTICIPANTS;
            case SEQUENCE_REUSED -> DirectoryProto.Outcome.OUTCOME_SEQUENCE_REUSED;
            case TAKES_NO_TRANSACTIONS -> DirectoryProto.Outcome.OUTCOME_TAKES_NO_TRANSACTIONS;
            case UNKNOWN -> DirectoryProto.Outcome.OUTCOME_UNKNOWN;
            case NO_SUCH_TOPIC -> DirectoryProto.Outcome.OUTCOME_NO_SUCH_TOPIC;
            case ALREADY_EXISTS -> DirectoryProto.Outcome.OUTCOME_ALREADY_EXISTS;
            case PENDING -> DirectoryProto.Outcome.OUTCOME_PENDING;
            case NEEDS_TICKET -> DirectoryProto.Outcome.OUTCOME_NEEDS_TICKET;
            case TOO_MANY_TOPICS -> DirectoryProto.Outcome.OUTCOME_TOO_MANY_TOPICS;
            case FIRST_BATCH_MISSING -> DirectoryProto.Outcome.OUTCOME_FIRST_BATCH_MISSING;
            case NAME_COLLIDES -> DirectoryProto.Outcome.OUTCOME_NAME_COLLIDES;
            case OUT_OF_SEQUENCE -> DirectoryProto.Outcome.OUTCOME_OUT_OF_SEQUENCE;
            case OLD_DUPLICATE -> DirectoryProto.Outcome.OUTCOME_OLD_DUPLICATE;
            case STALE_PRODUCER -> DirectoryProto.Outcome.OUTCOME_STALE_PRODUCER;
            case UNKNOWN_PRODUCER -> DirectoryProto.Outcome.OUTCOME_UNKNOWN_PRODUCER;
            case TOO_MANY_PRODUCERS -> DirectoryProto.Outcome.OUTCOME_TOO_MANY_PRODUCERS;
        };
    }

    static Outcome fromProto(DirectoryProto.Outcome proto) {
        return switch (proto) {
            case OUTCOME_OK -> Outcome.OK;
            case OUTCOME_NOT_OWNER -> Outcome.NOT_OWNER;
            case OUTCOME_DISK_FULL -> Outcome.DISK_FULL;
            case OUTCOME_TOO_MANY_CARRIERS -> Outcome.TOO_MANY_CARRIERS;
            case OUTCOME_IS_FEED -> Outcome.IS_FEED;
            case OUTCOME_FEED_LAGS -> Outcome.FEED_LAGS;
            case OUTCOME_NO_MEMBER -> Outcome.NO_MEMBER;
            case OUTCOME_KEY_MISSING -> Outcome.KEY_MISSING;
            case OUTCOME_TOO_FAR_AHEAD -> Outcome.TOO_FAR_AHEAD;
            case OUTCOME_TOO_LARGE -> Outcome.TOO_LARGE;
            case OUTCOME_TOPIC_QUOTA_EXCEEDED -> Outcome.TOPIC_QUOTA_EXCEEDED;
            case OUTCOME_LATE -> Outcome.LATE;
            case OUTCOME_NOT_IN_TRANSACTION -> Outcome.NOT_IN_TRANSACTION;
            case OUTCOME_WRONG_TRANSACTIONAL_ID -> Outcome.WRONG_TRANSACTIONAL_ID;
            case OUTCOME_TOO_MANY_PARTICIPANTS -> Outcome.TOO_MANY_PARTICIPANTS;
            case OUTCOME_SEQUENCE_REUSED -> Outcome.SEQUENCE_REUSED;
            case OUTCOME_TAKES_NO_TRANSACTIONS -> Outcome.TAKES_NO_TRANSACTIONS;
            case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
            case OUTCOME_NO_SUCH_TOPIC -> Outcome.NO_SUCH_TOPIC;
            case OUTCOME_ALREADY_EXISTS -> Outcome.ALREADY_EXISTS;
            case OUTCOME_PENDING -> Outcome.PENDING;
            case OUTCOME_NEEDS_TICKET -> Outcome.NEEDS_TICKET;
            case OUTCOME_TOO_MANY_TOPICS -> Outcome.TOO_MANY_TOPICS;
            case OUTCOME_FIRST_BATCH_MISSING -> Outcome.FIRST_BATCH_MISSING;
            case OUTCOME_NAME_COLLIDES -> Outcome.NAME_COLLIDES;
            case OUTCOME_OUT_OF_SEQUENCE -> Outcome.OUT_OF_SEQUENCE;
            case OUTCOME_OLD_DUPLICATE -> Outcome.OLD_DUPLICATE;
            case OUTCOME_STALE_PRODUCER -> Outcome.STALE_PRODUCER;
            case OUTCOME_UNKNOWN_PRODUCER -> Outcome.UNKNOWN_PRODUCER;
            case OUTCOME_TOO_MANY_PRODUCERS -> Outcome.TOO_MANY_PRODUCERS;
            case OUTCOME_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("outcome");
        };
    }
}
