package io.cleave.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Stage;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.Effect;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ordering.LateRule;
import io.cleave.core.ordering.Subjects;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.table.FormatLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Groups as earlier builds have stored them, or send them in a hand-over, with no bound on their records of changes. */
class OversizedGroupTest {
    private static final ClientConnection HELD = new ClientConnection(0, 1, 1, ClientConnection.Route.GATEWAY);
    private static final Change COMMIT = Change.of(Change.Kind.OFFSETS);

    private final Group group = Group.created("readers");

    @Test
    void oneThatFitsInNoEntryIsTakenInAndEachMembersLateCommitStaysLate() {
        for (int i = 0; i < 1760; i++) {
            String instance = i + "端".repeat(250);
            String id = instance + "-" + "0".repeat(36);
            group.putMember(new GroupMember(
                    id, instance, new GroupMember.Client("", "", 1, 1), List.of("range"), 0, Bytes.EMPTY));
            for (int connection = 2; connection < 8; connection++) {
                note(id, COMMIT, connection);
            }
        }
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(1, entries);
        byte[] sent = withWholeRecords(ItemFlags.HAS_CHANGES);
        assertThat(sent.length).isGreaterThan(Logs.MAX_ENTRY_BYTES);

        ItemMap pulled = new ItemMap();
        pulled.putAll(new ByteReader(sent));
        new Stage(7, HashRange.ALL, pulled, log).writeSome(Long.MIN_VALUE, Integer.MAX_VALUE);
        log.begin(RecordKind.ADOPT).varint(7).varint(1).int64(Long.MIN_VALUE).int64(Long.MAX_VALUE);
        log.end();
        log.flushEntry();

        Replay replay = new Replay(1, HashRanges.ALL);
        for (byte[] entry : entries) {
            assertThat(entry.length).isLessThanOrEqualTo(Logs.MAX_ENTRY_BYTES);
            replay.apply(replay.next(), entry);
        }
        Group taken = Objects.requireNonNull(replay.takeTopics(HashRange.ALL).group(group.hash()));
        assertThat(List.copyOf(taken.members())).isEqualTo(List.copyOf(group.members()));
        assertThat(taken.members().stream().allMatch(member -> isHeldCommitLate(taken, member.id())))
                .isTrue();
    }

    @Test
    void aTombstoneLosesItsSubjectsAsItIsReadAndALateCommitStaysLate() {
        note(GroupRecords.OTHERS, new Change(Change.Kind.OFFSETS, Subjects.of(LongStream.range(0, 32_000)), 0), 2);

        Group tombstone =
                (Group) ItemCodec.read(new ByteReader(withWholeRecords(ItemFlags.HAS_CHANGES | ItemFlags.DELETED)))
                        .item();

        assertThat(tombstone.isDeleted()).isTrue();
        assertThat(tombstone.heapBytes()).isLessThan(2048);
        assertThat(isHeldCommitLate(tombstone, GroupRecords.OTHERS)).isTrue();
    }

    private void note(String memberId, Change change, long at) {
        var connection = new ClientConnection(0, 1, at, ClientConnection.Route.GATEWAY);
        new GroupChange.Note(memberId, new Entry(change, at, connection, 0, at, 0, false), ChangeRecord.USUAL_ENTRIES)
                .applyTo(group);
    }

    private byte[] withWholeRecords(int flags) {
        ByteWriter out = new ByteWriter(0).varint(1).int64(group.hash()).string(group.name());
        out.int8(0xff)
                .int8(FormatLevel.FOURTH)
                .int8('G')
                .int8(flags >>> 8)
                .int8(flags)
                .varint(group.members().size());
        group.members().forEach(member -> new GroupChange.PutMember(member).writeTo(out));
        group.writeChanges(out);
        return out.toBytes();
    }

    private static boolean isHeldCommitLate(Group group, String memberId) {
        return new LateRule(
                        group.changeRecords().advanced(memberId, 100, 200),
                        new Tenure(200, 100, 100, false, false, Tenure.NEVER),
                        Attempt.arrivingAt(200, HELD),
                        LateRule.Sender.MEMBER,
                        Tenure.NEVER)
                .isLate(COMMIT, Effect.DESTROYS);
    }
}
