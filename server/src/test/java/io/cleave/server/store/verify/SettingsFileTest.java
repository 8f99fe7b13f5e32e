package io.cleave.server.store.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.server.log.Members;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsFileTest {
    private static final Token ADDED = added("a");
    private static final Token FILED = Token.fromFile("filed", Right.CLIENT, "f".repeat(64));
    private static final Token YOUNGER_THAN_THE_BACKUP = added("b");

    @Test
    void aRevocationIsKeptUntilTheRestoredTableHasItAgain(@TempDir Path folder) {
        try (SettingsFile before = new SettingsFile(folder)) {
            before.saw(table(ADDED.asRevoked(), FILED.asRevoked(), YOUNGER_THAN_THE_BACKUP.asRevoked()), 0);
            assertThat(before.lostRevocations()).isEmpty();
        }
        for (int start = 0; start < 2; start++) {
            try (SettingsFile after = new SettingsFile(folder)) {
                after.saw(table(ADDED), 0);
                assertThat(after.lostRevocations()).containsExactly(ADDED.asRevoked(), FILED.asRevoked());
            }
        }
        try (SettingsFile last = new SettingsFile(folder)) {
            last.saw(table(FILED.asRevoked(), ADDED.asRevoked()), 0);
            assertThat(last.lostRevocations()).isEmpty();
        }
    }

    @Test
    void nodesThatARestoredTableLacksOrCallsDrainedAreRememberedUntilTheyJoin(@TempDir Path folder) {
        Members members = Members.on("a", "b");
        Member first = members.member(0);
        Snapshot backedUp = members.table().snapshot().withMembers(List.of(first, retired(members.member(1))));
        Snapshot restored = EpochChange.after(backedUp, TableMark.NONE, 10);
        see(folder, backedUp, 0);
        assertThat(SettingsFile.possibleHolders(folder).stream()).containsExactly(0);
        see(folder, Members.on("a", "b", "c").table().snapshot(), 0);

        for (int start = 0; start < 2; start++) {
            see(folder, restored, restored.version());
            assertThat(SettingsFile.possibleHolders(folder).stream()).containsExactly(0, 1, 2);
        }

        Member joined =
                new Member(members.member(1).info(), 0, new Incarnation(1, restored.version() + 1), true, false);
        see(folder, restored.withMembers(List.of(first, retired(joined))), restored.version());
        assertThat(SettingsFile.possibleHolders(folder).stream()).containsExactly(0, 2);
    }

    private static Member retired(Member member) {
        return member.evicted().withDraining(true);
    }

    private static void see(Path folder, Snapshot table, long epochBeganAt) {
        try (SettingsFile file = new SettingsFile(folder)) {
            file.saw(table, epochBeganAt);
        }
    }

    private static Token added(String digit) {
        return new Token(digit, Right.CLIENT, digit.repeat(64), Scope.EVERYTHING, Quota.NONE, false, false);
    }

    private static Snapshot table(Token... tokens) {
        return Table.UNSEEDED.snapshot().withTokens(List.of(tokens));
    }
}
