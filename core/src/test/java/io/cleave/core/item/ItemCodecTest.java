package io.cleave.core.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.Group;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Stage;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ItemCodecTest {
    private static final int LONG_HEADER = 0xff;

    private final Topic topic = Topic.created("orders");
    private final Group group = Group.created("billing");
    private final List<byte[]> entries = new ArrayList<>();
    private final OwnLog log = ListWriter.log(1, entries);

    @Test
    void aFlagThatTheShortHeaderDoesNotHaveIsRefused() {
        for (int flag : List.of(0x08, 0x10, 0x20)) {
            assertRefused(encoded(topic, flag), "unknown flags");
        }
        for (int flag : List.of(0x02, 0x04, 0x08, 0x10, 0x20, 0x40)) {
            assertRefused(encoded(group, 0x80 | flag), "unknown flags");
        }
    }

    @Test
    void anUnknownLevelKindOrFlagInTheLongHeaderIsRefused() {
        assertRefused(encoded(topic, LONG_HEADER, FormatLevel.newest() + 1, 'T', 0, 0), "unknown format level");
        assertRefused(encoded(topic, LONG_HEADER, 2, 'Z', 0, 0), "unknown kind");
        assertRefused(encoded(topic, LONG_HEADER, 2, 'T', 0x80, 0), "unknown flags 0x8000");
    }

    @Test
    void anItemThatTheFirstLevelCanHoldHasTheSameBytesAtEveryLevel() {
        for (int level = FormatLevel.FIRST; level <= FormatLevel.newest(); level++) {
            ByteWriter out = new ByteWriter(0);
            ItemCodec.write(topic, 7, level, out);
            assertThat(out.toBytes()).isEqualTo(encoded(topic, 0));
        }
    }

    /** A build of level 1 takes the code for a kind of change to a group, and knows those up to 8. */
    @Test
    void everyKindHasACapitalLetterOfItsOwn() {
        assertThat(ItemKind.values())
                .extracting(kind -> kind.code)
                .doesNotHaveDuplicates()
                .allMatch(code -> code >= 'A' && code <= 'Z');
    }

    @Test
    void aDestinationWhoseTableLagsTakesUpTheLevelOfWhatItIsSent() {
        ItemMap pulled = new ItemMap();
        pulled.putAll(new ByteReader(encoded(topic, 0)));
        new Stage(5, HashRange.ALL, pulled, log);
        log.flushEntry();
        pulled.putAll(new ByteReader(encoded(group, LONG_HEADER, 2, 'G', 0, 0)));
        Stage stage = new Stage(5, HashRange.ALL, pulled, log);
        log.flushEntry();

        assertThat(stage.topics.groups(HashRange.ALL)).extracting(Group::name).containsExactly("billing");
        assertThat(entries)
                .extracting(entry -> EntryHeader.read(new ByteReader(entry)).formatLevel())
                .containsExactly(1, 2);
    }

    @Test
    void anHeirWhoseTableLagsTakesUpTheLevelOfTheLogThatItReplays() {
        log.raiseFormatLevel(2);
        log.flushEntry();
        Replay replay = new Replay(1, HashRanges.ALL);
        replay.apply(0, entries.get(0));

        OwnLog heirs = ListWriter.log(2, new ArrayList<>());
        new Stage(5, HashRange.ALL, replay.takeTopics(HashRange.ALL), heirs).discard();
        heirs.raiseFormatLevel(1);
        assertThat(heirs.formatLevel()).isEqualTo(2);
    }

    private static byte[] encoded(RingItem item, int... header) {
        ByteWriter out = new ByteWriter(0).varint(7).int64(item.hash()).string(item.name());
        for (int each : header) {
            out.int8(each);
        }
        item.writeBody(out, 0, FormatLevel.FIRST);
        return out.toBytes();
    }

    private static void assertRefused(byte[] item, String reason) {
        assertThatThrownBy(() -> new ItemMap().putAll(new ByteReader(item)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(reason);
    }
}
