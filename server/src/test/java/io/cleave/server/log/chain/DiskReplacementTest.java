package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.log.Members;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskReplacementTest {
    private final Members members = Members.on("a", "b", "c", "d", "e", "a");
    private final List<Ledger> ledgers = new ArrayList<>();
    private Set<Integer> awaited = Set.of();

    DiskReplacementTest() {
        members.table().members().forEach(member -> members.replaceDisk(member.id(), original(member.id())));
        ledgers.add(open(0, 1, 2));
        ledgers.add(open(3, 4, 5));
    }

    @Test
    void oneNewDiskJoinsAndSoDoSeveralOfOneMachine() {
        assertThat(objections(fresh(0))).isEmpty();
        assertThat(objections(fresh(0), fresh(5))).isEmpty();
        members.replaceDisk(0, fresh(0).disk());
        assertThat(objections(fresh(5))).isEmpty();
    }

    @Test
    void newDisksOnTwoMachinesBothWaitEvenIfTheyShareNoLedger() {
        assertThat(objections(fresh(0), fresh(3))).containsOnlyKeys(0, 3);
    }

    @Test
    void theNextDiskWaitsUntilRepairHasMadeTheLastOneWhole() {
        members.replaceDisk(0, fresh(0).disk());
        assertThat(objections(fresh(3)).get(3)).contains("repair has not yet restored", "accept-loss 3");

        repair(0, 5);
        assertThat(objections(fresh(3))).containsOnlyKeys(3);
        repair(0, 10);
        assertThat(objections(fresh(3))).isEmpty();
    }

    @Test
    void aDiskWhoseCopiesWereMadeAgainElsewhereHoldsUpNoOther() {
        repair(0, 10);
        repair(4, 10);

        assertThat(objections(fresh(1), fresh(3))).containsOnlyKeys(1);
    }

    @Test
    void aVolumeThatComesBackJoinsWhileOthersAreStillMissing() {
        members.replaceDisk(0, fresh(0).disk());
        ledgers.add(open(0, 1, 2));

        assertThat(objections(withDisk(0, original(0)), fresh(1), fresh(2))).containsOnlyKeys(1, 2);
    }

    @Test
    void aNewDiskWaitsForAnotherMachineThatIsAwayButAVolumeThatComesBackDoesNot() {
        awaited = Set.of(0, 5);
        assertThat(objections(fresh(0))).isEmpty();

        awaited = Set.of(0, 1);
        assertThat(objections(fresh(0)).get(0)).contains("nodes [1] have yet to show");

        members.replaceDisk(0, fresh(0).disk());
        assertThat(objections(withDisk(0, original(0)))).isEmpty();
    }

    @Test
    void acceptingTwoLossesDoesNotAcceptTheThird() {
        members.replaceDisk(0, fresh(0).disk()).acceptLoss(0);
        members.replaceDisk(1, fresh(1).disk()).acceptLoss(1);

        assertThat(objections(fresh(2)).get(2)).contains("last copy");
        assertThat(objections(fresh(3))).isEmpty();
    }

    @Test
    void aLedgersOnlyDiskIsNotReplacedUnasked() {
        ledgers.add(open(0));

        assertThat(objections(fresh(0))).containsOnlyKeys(0);
    }

    private void repair(int node, long whole) {
        Ledger ended = ledgers.get(0).isOpen() ? ledgers.get(0).endingAt(10, place -> 10) : ledgers.get(0);
        ledgers.set(
                0,
                ended.with(ended.afterRepair(
                        members.member(node), whole, members.table().version())));
    }

    private Ledger open(Integer... nodes) {
        return Ledger.on(Ledger.id(members.table().version(), 0, ledgers.size()), List.of(nodes))
                .onDisksOf(members.table())
                .startingAt(0);
    }

    private Map<Integer, String> objections(NodeInfo... applicants) {
        return new DiskReplacement(members.table(), ledgers, List.of(applicants), awaited).objections();
    }

    private static long original(int node) {
        return 100L + node;
    }

    private NodeInfo fresh(int node) {
        return withDisk(node, 200L + node);
    }

    private NodeInfo withDisk(int node, long disk) {
        Address address = new Address("127.0.0.1", node + 1, disk);
        return new NodeInfo(node, members.member(node).info().machine(), address, address, address);
    }
}
