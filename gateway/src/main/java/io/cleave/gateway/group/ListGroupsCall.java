package io.cleave.gateway.group;

import io.cleave.client.internal.read.Page;
import io.cleave.common.RangeTags;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.Ring;
import io.cleave.gateway.forward.RawMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** Gathers every node's groups. */
final class ListGroupsCall extends WholeRingCall<ListedGroup> {
    /** The client's own version may be too old for tags. */
    static final short VERSION = 5;

    private final Consumer<ListGroupsResponseData> answer;

    ListGroupsCall(ListGroupsRequestData asked, Ring ring, IntConsumer keep, Consumer<ListGroupsResponseData> answer) {
        super(
                new ListGroupsRequestData()
                        .setStatesFilter(asked.statesFilter())
                        .setTypesFilter(asked.typesFilter()),
                VERSION,
                ring,
                keep);
        this.answer = answer;
    }

    @Override
    Page<ListedGroup> parse(RawMessage response) {
        ListGroupsResponseData listed = response.parse(new ListGroupsResponseData());
        return new Page<>(
                listed.groups(), listed.errorCode() == Errors.NONE.code() ? RangeTags.rangesIn(listed) : List.of());
    }

    @Override
    String idOf(ListedGroup group) {
        return group.groupId();
    }

    @Override
    long hashOfId(String id) {
        return GroupIds.hash(id);
    }

    @Override
    void answer(Optional<List<ListedGroup>> list) {
        ListGroupsResponseData response = new ListGroupsResponseData();
        answer.accept(
                list.isPresent()
                        ? response.setGroups(list.get())
                        : response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
    }
}
