package io.cleave.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.roster.Hold;
import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.RosterChange;
import io.cleave.core.group.roster.Seat;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pins a group of the consumer protocol with an absent member, and each kind of change to it. */
class RosterExamplesTest {
    private static final String FILE = "rosters.txt";

    private static final List<RosterChange> CHANGES = List.of(
            new RosterChange.PutSubscription(2, new Subscription(List.of("orders"), "re.*", List.of("r", "o"))),
            new RosterChange.PutSeat(new Seat(1, "new", Seat.Presence.NEW, 1, 0, 2)),
            new RosterChange.PutSeat(new Seat(3, "active", Seat.Presence.ACTIVE, 300, 7, 2)),
            new RosterChange.PutSeat(new Seat(4, "away", Seat.Presence.AWAY, 5, 4, 2)),
            new RosterChange.PutSeat(new Seat(6, "returning", Seat.Presence.RETURNING, 8, 0, 2)),
            new RosterChange.Match(2, List.of("refunds", "returns"), List.of("receipts")),
            new RosterChange.PutTopic(
                    "orders",
                    0x1122334455667788L,
                    false,
                    List.of(Hold.NONE, new Hold(Stage.TAKEN, 3, 7), new Hold(Stage.REVOKED, 3, 7), Hold.NONE)),
            new RosterChange.PutTopic("refunds", 9, true, List.of(new Hold(Stage.TAKEN, 4, 5))),
            RosterChange.PutTopic.of("receipts", 10, 1),
            new RosterChange.RemoveTopic("receipts"),
            new RosterChange.Move(3, 300, Map.of("orders", Map.of(3, Stage.OFFERED))));

    @Test
    void theBytesAreThoseCheckedIn_andEveryVersionIsRead() throws IOException {
        Group group = Group.created("billing");
        ByteWriter changes = new ByteWriter(0);
        for (RosterChange change : CHANGES) {
            change.applyTo(group.roster());
            change.writeTo(changes);
        }
        new GroupChange.Absent("away", 4200).applyTo(group);
        ByteWriter whole = new ByteWriter(0);
        ItemCodec.write(group, 5, FormatLevel.EIGHTH, whole);
        Examples written = new Examples(FILE).add("changes", changes.toBytes()).add("group", whole.toBytes());
        written.saveIfRegenerating();
        written.check();

        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            ByteReader in = new ByteReader(Objects.requireNonNull(examples.get("changes")));
            CHANGES.forEach(change -> assertThat(GroupChange.read(in)).isEqualTo(new GroupChange.OfRoster(change)));
            var read = (Group) ItemCodec.read(new ByteReader(Objects.requireNonNull(examples.get("group"))))
                    .item();
            assertThat(read.roster().asChanges()).isEqualTo(group.roster().asChanges());
            assertThat(read.absences().millisOf("away")).isEqualTo(4200);
        }
    }
}
