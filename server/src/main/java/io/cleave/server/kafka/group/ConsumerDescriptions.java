package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;
import static io.cleave.server.kafka.group.GroupCalls.orNull;

import io.cleave.core.access.Permission;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.ConsumerDescription;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.Member;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.TopicPartitions;
import org.apache.kafka.common.protocol.Errors;

/** ConsumerGroupDescribe. Clients ask for the classic description of a group that this doesn't find. */
record ConsumerDescriptions(GroupCalls calls) {
    private static final byte CONSUMER_MEMBER = 1;

    void describe(KafkaRequest request) {
        List<String> ids = request.parse(new ConsumerGroupDescribeRequestData()).groupIds().stream()
                .distinct()
                .toList();
        calls.askEach(
                request,
                ids.stream().map(GroupRequest.DescribeConsumers::new).toList(),
                (id, found) -> {
                    request.memory().holdEntries(entriesOf(found));
                    return CompletableFuture.completedFuture(found);
                },
                found -> {
                    ConsumerGroupDescribeResponseData response = new ConsumerGroupDescribeResponseData();
                    for (int i = 0; i < ids.size(); i++) {
                        response.groups().add(described(request, found.get(i)).setGroupId(ids.get(i)));
                    }
                    return response;
                });
    }

    private static long entriesOf(ConsumerDescription group) {
        return group.members().stream()
                .mapToLong(each -> 1L
                        + each.subscription().names().size()
                        + each.assigned().size()
                        + each.target().size())
                .sum();
    }

    private static DescribedGroup described(KafkaRequest request, ConsumerDescription found) {
        if (found.error() == GroupError.NOT_COORDINATOR && request.client().keepsItsFirstCoordinator()) {
            // It then asks for the classic description, which any node gives.
            return new DescribedGroup().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        }
        if (found.error() != GroupError.NONE) {
            return new DescribedGroup().setErrorCode(codeOf(found.error()));
        }
        Predicate<String> isVisible = topic -> request.access().scope().permits(Permission.DESCRIBE, topic);
        return new DescribedGroup()
                .setGroupState(GroupAdminApi.nameOf(found.state(), true))
                .setGroupEpoch(found.epoch())
                .setAssignmentEpoch(found.epoch())
                .setAssignorName(found.assignor())
                .setMembers(found.members().stream()
                        .map(member -> described(member, isVisible))
                        .toList());
    }

    private static Member described(ConsumerDescription.Member each, Predicate<String> isVisible) {
        return new Member()
                .setMemberType(CONSUMER_MEMBER)
                .setMemberId(each.member().id())
                .setInstanceId(orNull(each.member().instanceId()))
                .setMemberEpoch(each.epoch())
                .setClientId(each.member().client().id())
                .setClientHost(each.member().client().host())
                .setSubscribedTopicNames(
                        each.subscription().names().stream().filter(isVisible).toList())
                .setSubscribedTopicRegex(orNull(each.subscription().pattern()))
                .setAssignment(described(each.assigned(), isVisible))
                .setTargetAssignment(described(each.target(), isVisible));
    }

    private static Assignment described(Map<TopicInfo, List<Integer>> partitions, Predicate<String> isVisible) {
        return new Assignment()
                .setTopicPartitions(partitions.entrySet().stream()
                        .filter(each -> isVisible.test(each.getKey().name()))
                        .map(each -> new TopicPartitions()
                                .setTopicId(TopicIds.toUuid(each.getKey().id()))
                                .setTopicName(each.getKey().name())
                                .setPartitions(each.getValue()))
                        .toList());
    }
}
