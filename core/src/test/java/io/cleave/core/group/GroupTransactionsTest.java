package io.cleave.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse.Fetched;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class GroupTransactionsTest {
    private static final String ID = "g";
    private static final OffsetKey KEY = new OffsetKey("read", 0);
    private static final OffsetKey OTHER = new OffsetKey("read", 1);

    private GroupCoordinator.Room room = new GroupCoordinator.Room(true, true, 1 << 20);
    private GroupCoordinator coordinator = new GroupCoordinator(Group.created(ID), false, new Random(1), 0);
    private long nowNanos;

    @Test
    void anOffsetCountsOnlyOnceItsTransactionHasCommitted() {
        pend(1, KEY, 10);
        pend(2, OTHER, 20);
        assertThat(offsets()).isEmpty();

        end(1, true);
        end(2, false);

        assertThat(offsets()).containsOnly(Map.entry(KEY, 10L));
        assertThat(coordinator.group().pending().storedBytes()).isZero();
    }

    @Test
    void theValueThatWasGivenLastWinsWhicheverEndsFirst() {
        pend(1, KEY, 10);
        pend(2, KEY, 20);
        pend(3, KEY, 30);

        end(2, true);
        end(1, true);
        assertThat(offsets()).containsOnly(Map.entry(KEY, 20L));

        end(3, true);
        assertThat(offsets()).containsOnly(Map.entry(KEY, 30L));
    }

    @Test
    void aLaterCommitOrDeletionTakesThePlaceOfAPendingValue() {
        var plain = new GroupRequest.CommitOffsets(ID, Sender.NO_MEMBER, Map.of(KEY, new CommittedOffset(5, -1, "")));
        send(plain);
        pend(1, KEY, 10);
        pend(1, OTHER, 10);

        send(plain);
        send(new GroupRequest.DeleteOffsets(ID, List.of(OTHER)));
        end(1, true);

        assertThat(offsets()).containsOnly(Map.entry(KEY, 5L));
    }

    @Test
    void aStableFetchWaitsForTheEndOrIsToldWhatIsUnstable() {
        pend(1, KEY, 10);
        assertThat(send(new GroupRequest.FetchOffsets(ID, List.of(OTHER), true)))
                .hasSize(1);
        List<Fetched> early = send(new GroupRequest.FetchOffsets(ID, null, true));
        pass(Duration.ofSeconds(1));
        List<Fetched> late = send(new GroupRequest.FetchOffsets(ID, List.of(KEY), true));
        assertThat(late).isEmpty();

        coordinator.endTransaction(1, true);

        assertThat(early).containsExactly(new Fetched(GroupError.NONE, Map.of(), Set.of(KEY)));
        assertThat(late).containsExactly(new Fetched(GroupError.NONE, Map.of(KEY, new CommittedOffset(10, -1, ""))));
    }

    @Test
    void aGroupWithPendingOffsetsIsNeitherDeletedNorExpired() {
        pend(1, KEY, 10);

        pass(Duration.ofHours(1));

        assertThat(coordinator.isDeleted()).isFalse();
        assertThat(send(new GroupRequest.Delete(ID))).containsExactly(GroupError.NON_EMPTY_GROUP);
    }

    @Test
    void withoutRoomAGroupGoesOnWithTheOffsetsThatItHas() {
        pend(1, KEY, 10);
        room = new GroupCoordinator.Room(false, false, 0);
        end(1, true);
        assertThat(pend(1, KEY, 11)).isEqualTo(GroupError.COORDINATOR_NOT_AVAILABLE);

        room = new GroupCoordinator.Room(true, false, 0);

        assertThat(pend(1, OTHER, 11)).isEqualTo(GroupError.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(pend(1, KEY, 11)).isEqualTo(GroupError.NONE);
        assertThat(offsets()).containsOnly(Map.entry(KEY, 10L));
    }

    @Test
    void aMemberThatHasLeftCommitsNothing() {
        pend(1, KEY, 10);

        assertThat(pend(new Sender("gone", "", 3), 2, KEY, 20)).isEqualTo(GroupError.UNKNOWN_MEMBER_ID);
        assertThat(coordinator.group().openTransactionOf(2)).isNull();
    }

    private GroupError pend(long producer, OffsetKey key, long offset) {
        return pend(Sender.NO_MEMBER, producer, key, offset);
    }

    private GroupError pend(Sender sender, long producer, OffsetKey key, long offset) {
        List<GroupError> answers = new ArrayList<>();
        ProducerTransaction named = new ProducerTransaction("id-" + producer, true);
        coordinator.begin(nowNanos, room);
        coordinator.grant(new TransactionRef(named.coordinator(), producer, 0, 1));
        new GroupRequest.CommitInTransaction(
                        ID, sender, Map.of(key, new CommittedOffset(offset, -1, "")), named, producer, 0)
                .serve(coordinator, answers::add);
        return answers.get(0);
    }

    /** At a coordinator that has only what was stored. */
    private void end(long producer, boolean commits) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(coordinator.group(), 1, FormatLevel.newest(), out);
        coordinator = new GroupCoordinator(
                (Group) ItemCodec.read(new ByteReader(out.toBytes())).item(), true, new Random(1), nowNanos);
        coordinator.begin(nowNanos, room);
        coordinator.endTransaction(producer, commits);
    }

    private Map<OffsetKey, Long> offsets() {
        return send(new GroupRequest.FetchOffsets(ID, null)).get(0).offsets().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().offset()));
    }

    private void pass(Duration time) {
        nowNanos += time.toNanos();
        coordinator.begin(nowNanos, room);
        coordinator.tick();
    }

    private <R> List<R> send(GroupRequest<R> request) {
        List<R> answers = new ArrayList<>();
        coordinator.begin(nowNanos, room);
        request.serve(coordinator, answers::add);
        return answers;
    }
}
