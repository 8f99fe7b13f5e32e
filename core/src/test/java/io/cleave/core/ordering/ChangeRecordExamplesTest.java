package io.cleave.core.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.ordering.ClientConnection.Route;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Topic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Pins the stored record of an item's changes, with every kind of entry and route. */
class ChangeRecordExamplesTest {
    private static final String FILE = "change-records.txt";
    private static final List<Entry> ENTRIES = Arrays.stream(Change.Kind.values())
            .map(ChangeRecordExamplesTest::entryOf)
            .toList();
    private static final GroupChange.Note NOTE = new GroupChange.Note("member", ENTRIES.get(5), 6);

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        ByteWriter note = new ByteWriter(0);
        NOTE.writeTo(note);
        Examples written = new Examples(FILE)
                .add("a topic", bytesOf(topic(), FormatLevel.SECOND))
                .add("a group", bytesOf(group(), FormatLevel.SECOND))
                .add("a change to a group", note.toBytes());
        written.saveIfRegenerating();
        written.check();
    }

    @Test
    void everyVersionIsReadWhole() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            for (String name : List.of("a topic", "a group")) {
                byte[] bytes = Objects.requireNonNull(examples.get(name));
                RingItem item = ItemCodec.read(new ByteReader(bytes)).item();

                assertThat(Objects.requireNonNull(item.changes()).entries())
                        .allMatch(entry -> entry.at() == entryOf(entry.kind()).at()
                                && entry.connection()
                                        .equals(entryOf(entry.kind()).connection()))
                        .isNotEmpty();
                assertThat(bytesOf(item, FormatLevel.SECOND)).isEqualTo(bytes);
            }
        }
    }

    @Test
    void theFirstLevelStoresNoneOfIt() {
        assertThat(bytesOf(topic(), FormatLevel.FIRST)).isEqualTo(bytesOf(Topic.created("orders"), FormatLevel.FIRST));
        assertThat(bytesOf(group(), FormatLevel.FIRST)).isEqualTo(bytesOf(Group.created("billing"), FormatLevel.FIRST));
    }

    private static Entry entryOf(Change.Kind kind) {
        int number = kind.ordinal();
        if (!kind.hasClient()) {
            return Entry.withoutClient(Change.of(kind), 1000 + number);
        }
        var connection = new ClientConnection(-number, 0x0102030405060708L, number, Route.values()[number % 3]);
        Change change = new Change(kind, Subjects.of(LongStream.of(-4, number)), number);
        return new Entry(change, 1000 + number, connection, 500, 400, 300, number % 2 == 0);
    }

    private static Topic topic() {
        ChangeRecord record = new ChangeRecord();
        ENTRIES.forEach(entry -> record.add(entry, ChangeRecord.USUAL_ENTRIES));
        Topic topic = Topic.created("orders");
        topic.keepChanges(record);
        return topic;
    }

    private static Group group() {
        Group group = Group.created("billing");
        new GroupChange.Note("", ENTRIES.get(3), ChangeRecord.USUAL_ENTRIES).applyTo(group);
        NOTE.applyTo(group);
        return group;
    }

    private static byte[] bytesOf(RingItem item, int formatLevel) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(item, 21, formatLevel, out);
        return out.toBytes();
    }
}
