package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.admin.FormatUpgrade;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.FormatSupport;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lease holder that reads level 2, among processes that may not. */
class FormatUpgradeTest implements Clock {
    private static final Address HOLDER = new Address("holder", 1);
    private static final Address STANDBY = new Address("standby", 1);

    private long nowMs;
    private final TermClock time = new TermClock(this);
    private final FormatUpgrade upgrade = new FormatUpgrade(time, 2);
    private Table table = Table.UNSEEDED;

    FormatUpgradeTest() {
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "holder", HOLDER, HOLDER)));
        join(0, 2);
    }

    @Test
    void theLevelRisesOnceAndNeverFalls() {
        pass(5000);
        raise(2);
        long version = table.version();
        raise(2);

        assertThat(table.formatLevel()).isEqualTo(2);
        assertThat(table.version()).isEqualTo(version);
        assertThatThrownBy(() -> raise(1)).hasMessageContaining("can't be lowered");
        assertThatThrownBy(() -> commit(new Change.RaiseFormatLevel(1))).hasMessageContaining("went backwards");
    }

    @Test
    void theLeaseHolderCountsItself() {
        join(0, 3);
        pass(5000);
        assertThatThrownBy(() -> raise(3))
                .hasMessageContaining("coordinator holder:1 can read only up to format level 2");
    }

    @Test
    void anOldNodeCountsUntilItIsBothDownAndDrained() {
        Member old = join(1, 1);
        pass(5000);
        assertThat(upgrade.support(table))
                .containsExactly(
                        new FormatSupport(1, List.of(1), List.of()),
                        new FormatSupport(2, List.of(0), List.of("holder:1")));

        commit(new Change.PutMember(new Member(old.info(), 0, old.incarnation(), true, true)));
        assertThatThrownBy(() -> raise(2)).hasMessageContaining("node 1 can read only up to format level 1");
        commit(new Change.PutMember(new Member(old.info(), 0, old.incarnation(), false, false)));
        assertThatThrownBy(() -> raise(2)).hasMessageContaining("node 1 can read only");

        commit(new Change.PutMember(new Member(old.info(), 0, old.incarnation(), false, true)));
        raise(2);
        assertThat(table.formatLevel()).isEqualTo(2);
    }

    @Test
    void anOldStandbyCountsUntilItHasLongBeenSilent() {
        upgrade.heard(STANDBY, new Control.Standby(1));
        pass(20_000);
        assertThatThrownBy(() -> raise(2)).hasMessageContaining("coordinator standby:1 can read only");

        pass(20_000);
        raise(2);
        assertThat(table.formatLevel()).isEqualTo(2);
    }

    @Test
    void aNewLeaseHolderWaitsToHearFromStandbys() {
        assertThatThrownBy(() -> raise(2))
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.mayPass()).isTrue());
    }

    @Test
    void aNodeBelowTheLevelIsNeitherAdmittedNorAnswered() {
        ScriptedCluster stage = new ScriptedCluster();
        stage.commit(new Change.RaiseFormatLevel(FormatLevel.newest() + 1), stage.table.ringVersion());
        stage.replaceCoordinator();
        ScriptedCluster.Actor late = new ScriptedCluster.Actor(stage.nodes.size());
        stage.nodes.add(late);

        stage.run(5000);

        assertThat(stage.table.member(late.info.id())).isNull();
        assertThat(late.toldVersion).isZero();
    }

    private Member join(int id, int newestLevel) {
        Address address = new Address("node", id);
        NodeInfo info = new NodeInfo(id, "", address, address, address, newestLevel, "");
        Member member = new Member(info, 0, new Incarnation(id, table.version() + 1), true, false);
        commit(new Change.PutMember(member));
        return member;
    }

    private void raise(int level) {
        CommitDraft draft = new CommitDraft(new TableIndex(table), 0);
        upgrade.raise(level, () -> {}, draft, table);
        if (!draft.isEmpty()) {
            table = draft.toDecision(0).after();
        }
    }

    private void commit(Change... changes) {
        table = table.apply(new Commit(table.version() + 1, 1, 1, 0, 0, "", "", List.of(changes)));
    }

    private void pass(long ms) {
        for (long end = nowMs + ms; nowMs < end; nowMs += 100) {
            time.tick();
            upgrade.tick();
        }
    }

    @Override
    public long nanos() {
        return nowMs * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return nowMs;
    }
}
