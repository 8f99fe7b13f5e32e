package io.cleave.lab.audit;

import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.server.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Whole zones fail as in docs/operating/zones.md, and the cluster must serve without them. */
final class ZoneFaults {
    private final Stage stage;
    private final FaultInjector injector;
    private final EpisodeSchedule deck;

    ZoneFaults(Stage stage) {
        this.stage = stage;
        injector = stage.injector;
        deck = new EpisodeSchedule(
                stage.random,
                () -> loseOne("is paused", zone -> zone.forEach(injector::pause)),
                () -> loseOne("is cut off from all but the clients", this::cutOff),
                () -> loseOne(
                        "is killed, and its nodes' disks are empty", zone -> spoil(zone, ServerProcess::emptyDisk)),
                () -> loseOne(
                        "is killed, and its nodes' disks are old", zone -> spoil(zone, ServerProcess::rollBackDisk)));
    }

    void loseOne() {
        deck.draw().run();
    }

    /**
     * The first to return has restarted, and lacks what was written while it was away. Only its store member is paused instead,
     * since a restarted one must wait for the second zone (journal/standby-copies.md).
     */
    void loseTwo() {
        List<List<ServerProcess>> zones = zonesOnceOneCanBeLost();
        List<ServerProcess> members =
                zones.get(0).stream().filter(process -> process.has(Role.STORE)).toList();
        List<ServerProcess> rest = zones.get(0).stream()
                .filter(process -> !members.contains(process))
                .toList();
        members.forEach(injector::pause);
        kill(rest);
        serveForAWhile();
        kill(zones.get(1));
        Workers.rest(stage.random.nextInt(4000));
        stage.evidence.tell("  the first zone returns");
        members.forEach(ServerProcess::resume);
        rest.forEach(ServerProcess::start);
        serveForAWhile();
    }

    private void loseOne(String what, Consumer<List<ServerProcess>> fault) {
        List<ServerProcess> zone = zonesOnceOneCanBeLost().get(0);
        stage.evidence.tell("the zone of %s %s".formatted(zone, what));
        fault.accept(zone);
        serveForAWhile();
    }

    private void cutOff(List<ServerProcess> zone) {
        Party rest = Party.of(stage.cluster.processes()).without(Party.of(zone));
        injector.disturb(stage.network.cut(Party.of(zone), rest, stage.random.nextBoolean()));
    }

    private void kill(List<ServerProcess> zone) {
        stage.evidence.tell("the zone of %s is killed".formatted(zone));
        zone.forEach(ServerProcess::kill);
    }

    private static void spoil(List<ServerProcess> zone, Consumer<ServerProcess> damage) {
        zone.forEach(ServerProcess::kill);
        zone.stream().filter(process -> process.has(Role.NODE)).forEach(damage);
    }

    private void serveForAWhile() {
        // By then a lease holder that is cut off has lost its lease.
        Workers.rest(6000);
        injector.await(
                "it serves without a zone", () -> stage.cluster.admin().status().serving());
        stage.evidence.tell("  it serves");
        Workers.rest(stage.random.nextInt(6000));
    }

    private List<List<ServerProcess>> zonesOnceOneCanBeLost() {
        injector.awaitWhole();
        injector.await(
                "the status has no problem",
                () -> stage.cluster.admin().status().healthy());
        List<List<ServerProcess>> zones = new ArrayList<>(stage.cluster.processes().stream()
                .collect(Collectors.groupingBy(ServerProcess::zone, TreeMap::new, Collectors.toList()))
                .values());
        if (zones.size() < 3) {
            throw new IllegalArgumentException("this seed's cluster has no zones");
        }
        Collections.shuffle(zones, stage.random);
        return zones;
    }
}
