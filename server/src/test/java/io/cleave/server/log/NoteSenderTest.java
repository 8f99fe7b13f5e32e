package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.rollback.Acknowledged;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoteSenderTest {
    @Test
    void aNoteGoesToTwoOtherLiveMachinesInOtherZonesIfThereAreAny() {
        assertThat(keepersOf(0, Members.on("a", "a", "b", "b", "c", "d").evict(4)))
                .containsExactly(2, 5);
        assertThat(keepersOf(2, Members.inZones("a", "a", "b", "b", "c"))).containsExactly(4, 0);
        assertThat(keepersOf(2, Members.inZones("a", "a", "b", "b", "c").evict(4)))
                .containsExactly(0, 3);
    }

    private static List<Integer> keepersOf(int writer, Members members) {
        List<Integer> nodes = new ArrayList<>();
        List<Acknowledged> notes = members.table().members().stream()
                .map(member -> new Acknowledged(member.incarnation().logId(), 1, 0, 0, 0))
                .toList();
        new NoteSender(writer, (to, note) -> nodes.add(to.port() - 1), SystemClock.INSTANCE)
                .sendIfDue(notes, members.table());
        return nodes;
    }
}
