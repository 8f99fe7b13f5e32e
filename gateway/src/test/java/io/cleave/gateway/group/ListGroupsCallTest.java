package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.RangeTags;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.produce.ModelOwners;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.junit.jupiter.api.Test;

class ListGroupsCallTest {
    private final List<ListGroupsResponseData> answers = new ArrayList<>();
    private final ListGroupsCall call = new ListGroupsCall(
            new ListGroupsRequestData(), new ModelOwners().transport(0).ring(), bytes -> {}, answers::add);

    /** As an heir does that hasn't heard of its inheritance, or a source that has given a range away. */
    @Test
    void whatANodeDoesNotSpeakForIsAskedAgainAndItsGroupsThereAreNotBelieved() {
        long hash = GroupIds.hash("moved");
        HashRange moved = new HashRange(hash, hash);

        List<HashRange> left = call.answered(call.items(), list(HashRange.ALL.without(moved), "kept", "moved"));

        assertThat(left).containsExactly(moved);
        assertThat(call.answered(left, list(left))).isEmpty();
        call.finish();
        assertThat(answers.get(0).groups()).extracting(ListedGroup::groupId).containsExactly("kept");
    }

    private static RawMessage list(List<HashRange> served, String... groups) {
        ListGroupsResponseData response = new ListGroupsResponseData();
        for (String group : groups) {
            response.groups().add(new ListedGroup().setGroupId(group));
        }
        response.unknownTaggedFields().add(RangeTags.of(served));
        return RawMessage.of(response, ListGroupsCall.VERSION);
    }
}
