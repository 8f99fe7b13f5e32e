package io.cleave.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pins a group that holds a subscription for its description. */
class SubscriptionExamplesTest {
    private static final String FILE = "shown-subscriptions.txt";
    private static final Bytes SUBSCRIPTION = Bytes.wrap(new byte[] {3, 4, 5});

    private final Group group = Group.created("billing");

    SubscriptionExamplesTest() {
        group.putMember(member(Bytes.EMPTY));
        new GroupChange.Subscribe("member", SUBSCRIPTION).applyTo(group);
    }

    @Test
    void theBytesAreThoseCheckedIn_andEveryVersionIsRead() throws IOException {
        Examples written = new Examples(FILE).add("group", bytesAt(FormatLevel.SIXTH));
        written.saveIfRegenerating();
        written.check();

        for (Path file : Examples.everyVersionOf(FILE)) {
            assertThat(shownIn(Objects.requireNonNull(Examples.readBytes(file).get("group"))))
                    .isEqualTo(SUBSCRIPTION);
        }
    }

    @Test
    void noneIsStoredAtALowerLevel_orInAFullGroup() {
        assertThat(shownIn(bytesAt(FormatLevel.FIFTH))).isEqualTo(Bytes.EMPTY);

        group.putMember(member(Bytes.wrap(new byte[Group.FULL_BYTES])));
        assertThat(shownIn(bytesAt(FormatLevel.SIXTH))).isEqualTo(Bytes.EMPTY);
    }

    private static GroupMember member(Bytes assignment) {
        return new GroupMember(
                "member", "", new GroupMember.Client("client", "host", 1, 2), List.of("range"), 9, assignment);
    }

    private byte[] bytesAt(int level) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(group, 5, level, out);
        return out.toBytes();
    }

    private static Bytes shownIn(byte[] stored) {
        return ((Group) ItemCodec.read(new ByteReader(stored)).item()).shown().of("member");
    }
}
