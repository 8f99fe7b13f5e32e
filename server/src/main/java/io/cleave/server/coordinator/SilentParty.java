package io.cleave.server.coordinator;

import io.cleave.core.ring.Address;
import io.cleave.core.table.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who seems to have fallen silent with the lease holder, by the answers so far.
 *
 * @param beside the holder and the nodes of its machine, which are all asked
 * @param witnesses those of the nodes {@code elsewhere} that are asked
 */
record SilentParty(
        List<Address> beside, List<NodeInfo> witnesses, List<NodeInfo> elsewhere, Predicate<Address> hasAnswered) {
    boolean anyWitnessAnswers() {
        return witnesses.stream().map(NodeInfo::peer).anyMatch(hasAnswered);
    }

    boolean isJustOneZone() {
        Set<String> zones = silentZones();
        return zones.size() == 1
                && anyWitnessAnswers()
                && witnesses.stream()
                        .allMatch(witness -> zones.contains(witness.zone()) || hasAnswered.test(witness.peer()));
    }

    List<Address> peers() {
        Set<String> zones = silentZones();
        return Stream.concat(
                        beside.stream().filter(hasAnswered.negate()),
                        elsewhere.stream()
                                .filter(node -> zones.contains(node.zone()))
                                .map(NodeInfo::peer))
                .toList();
    }

    private Set<String> silentZones() {
        Set<String> zones = witnesses.stream()
                .map(NodeInfo::zone)
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.toCollection(HashSet::new));
        witnesses.stream()
                .filter(witness -> hasAnswered.test(witness.peer()))
                .forEach(witness -> zones.remove(witness.zone()));
        return zones;
    }
}
