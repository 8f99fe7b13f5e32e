package io.cleave.gateway.group;

import io.cleave.common.RangeTags;
import io.cleave.core.group.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Gathers every node's groups. Each node says for which hashes it speaks, and the rest are asked for again. */
final class ListGroupsCall implements Call<HashRange> {
    /** The client's own version may be too old for tags. */
    static final short VERSION = 5;

    /** A listed group takes about so many times its bytes once it is parsed. */
    private static final int GROWTH = 4;

    private final RawMessage question;
    private final IntConsumer keep;
    private final Consumer<ListGroupsResponseData> answer;
    private final List<HashRange> ranges;
    private final Map<String, ListedGroup> groups = new TreeMap<>();
    private boolean whole;

    /** @param keep is told the bytes of each node's answer, and throws if there is no memory for them */
    ListGroupsCall(ListGroupsRequestData asked, Ring ring, IntConsumer keep, Consumer<ListGroupsResponseData> answer) {
        this.keep = keep;
        this.answer = answer;
        ListGroupsRequestData tagged = new ListGroupsRequestData()
                .setStatesFilter(asked.statesFilter())
                .setTypesFilter(asked.typesFilter());
        tagged.unknownTaggedFields().add(RangeTags.of(List.of()));
        question = RawMessage.of(tagged, VERSION);
        ranges = ring.routes().stream().map(Route::range).toList();
        whole = ring.version() > 0;
    }

    @Override
    public List<HashRange> items() {
        return ranges;
    }

    @Override
    public OptionalLong hashOf(HashRange range) {
        return OptionalLong.of(range.first());
    }

    @Override
    public RetryPolicy policy() {
        return GroupRouter.PROMPT;
    }

    @Override
    public ApiMessage request(List<HashRange> asked) {
        return question;
    }

    @Override
    public List<HashRange> answered(List<HashRange> asked, ApiMessage response) {
        keep.accept(GROWTH * ((RawMessage) response).body().remaining());
        ListGroupsResponseData listed = ((RawMessage) response).parse(new ListGroupsResponseData());
        if (listed.errorCode() != Errors.NONE.code()) {
            return asked;
        }
        List<HashRange> served = RangeTags.rangesIn(listed).stream()
                .sorted(Comparator.comparingLong(HashRange::first))
                .toList();
        for (ListedGroup group : listed.groups()) {
            long hash = GroupIds.hash(group.groupId());
            int place = HashRange.floorIndex(served, range -> range, hash);
            if (place >= 0 && served.get(place).contains(hash)) {
                groups.put(group.groupId(), group);
            }
        }
        List<HashRange> left = asked;
        for (HashRange covered : served) {
            left = left.stream()
                    .flatMap(range -> range.without(covered).stream())
                    .toList();
        }
        return left;
    }

    @Override
    public void failed(List<HashRange> asked, boolean inDoubt) {
        whole = false;
    }

    @Override
    public void finish() {
        ListGroupsResponseData response = new ListGroupsResponseData();
        answer.accept(
                whole
                        ? response.setGroups(List.copyOf(groups.values()))
                        : response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
    }
}
