package io.cleave.lab.fault;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.Readdressing;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.lab.workload.Target;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns one event's targets into processes. The same seed makes the same draws from the same running processes. */
final class Victims {
    private static final int STORE_ANSWER_MS = 300;

    private final LocalCluster cluster;
    private final RoleAssignment assignment;
    private final Random random;
    private final Set<ServerProcess> drawn = new HashSet<>();

    Victims(LocalCluster cluster, RoleAssignment assignment, long seed) {
        this.cluster = cluster;
        this.assignment = assignment;
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Empty if nobody plays that part just now. A second random draw never repeats the first. */
    Party of(Target target) {
        return switch (target) {
            case COORDINATOR ->
                Party.of(cluster.coordinator(assignment.leader()).stream().toList());
            case SOURCE -> node(assignment.source());
            case SOURCE_MACHINE -> nodesBeside(node(assignment.source()).processes());
            case DESTINATION -> node(assignment.destination());
            case HOT_OWNER -> node(assignment.hot().node(target));
            case HOT_MACHINE, HOT_COPY, HOT_RELAY ->
                nodesBeside(node(assignment.hot().node(target)).processes());
            case STORE -> Party.of(cluster.storeMembers());
            case STORE_LEADER -> Party.of(storeMembersIn("leader|standalone"));
            case STORE_FOLLOWER -> Party.of(draw(storeMembersIn("follower"), 1));
            case NODE -> Party.of(draw(cluster.nodes(), 1));
            case MACHINE -> nodesBeside(draw(cluster.nodes(), 1));
            case ZONE -> zoneOf(of(Target.NODE));
            case SOURCE_ZONE -> zoneOf(of(Target.SOURCE));
            case COORDINATOR_ZONE -> zoneOf(of(Target.COORDINATOR));
            case STORE_LEADER_ZONE -> zoneOf(of(Target.STORE_LEADER));
            case BOOKIE -> Party.of(draw(cluster.bookies().isEmpty() ? cluster.nodes() : cluster.bookies(), 1));
            case CLIENTS -> new Party(List.of(), true);
            case ALL -> new Party(cluster.processes(), true);
        };
    }

    /** Adds a random process with which a lone one can swap addresses, if there is any. */
    Party withPartner(Party party) {
        if (party.processes().size() != 1) {
            return party;
        }
        ServerProcess lone = party.processes().get(0);
        List<ServerProcess> partners = cluster.processes().stream()
                .filter(other -> !other.equals(lone) && Readdressing.canSwap(lone, other))
                .toList();
        return Party.of(
                Stream.concat(Stream.of(lone), draw(partners, 1).stream()).toList());
    }

    Party shareOfNodes(double share) {
        return Party.of(
                draw(cluster.nodes(), (int) Math.ceil(share * cluster.nodes().size() - 1e-9)));
    }

    private Party node(int id) {
        return Party.of(id < 0 ? List.of() : List.of(cluster.node(id)));
    }

    /** All the nodes of these processes' machines. */
    private Party nodesBeside(Collection<ServerProcess> processes) {
        List<String> machines = processes.stream().map(ServerProcess::machine).toList();
        List<ServerProcess> nodes = cluster.nodes().stream()
                .filter(node -> machines.contains(node.machine()))
                .toList();
        drawn.addAll(nodes);
        return withTheirBookies(Party.of(nodes));
    }

    /** All the processes of these processes' zones, whatever their roles. */
    private Party zoneOf(Party some) {
        List<String> zones = some.processes().stream().map(ServerProcess::zone).toList();
        List<ServerProcess> all = cluster.processes().stream()
                .filter(process -> zones.contains(process.zone()))
                .toList();
        drawn.addAll(all);
        return Party.of(all);
    }

    /** Adds the stock bookies of the same machines, since a node's records are on those and not on its own disk. */
    Party withTheirBookies(Party party) {
        return Party.of(Stream.concat(party.processes().stream(), cluster.bookiesBeside(party.processes()).stream())
                .distinct()
                .toList());
    }

    private List<ServerProcess> draw(List<ServerProcess> from, int count) {
        List<ServerProcess> shuffled = new ArrayList<>(from);
        Collections.shuffle(shuffled, random);
        List<ServerProcess> chosen = shuffled.stream()
                .filter(process -> process.isRunning() && !drawn.contains(process))
                .limit(count)
                .toList();
        drawn.addAll(chosen);
        return chosen;
    }

    private List<ServerProcess> storeMembersIn(String modes) {
        Pattern wanted = Pattern.compile("Mode: (" + modes + ")");
        return cluster.storeMembers().stream()
                .filter(member -> member.isRunning() && !member.isPaused())
                .filter(member -> wanted.matcher(describe(member)).find())
                .toList();
    }

    /** ZooKeeper's own account of a member, by its srvr command; empty if it gives none. */
    private static String describe(ServerProcess process) {
        Address member = process.storeAddress();
        Optional<Keys> keys = process.config().keys();
        try (Socket socket = Keys.socketToMember(keys)) {
            socket.connect(new InetSocketAddress(member.host(), member.port()), STORE_ANSWER_MS);
            socket.setSoTimeout(STORE_ANSWER_MS);
            socket.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readNBytes(4096), StandardCharsets.US_ASCII);
        } catch (IOException e) {
            return "";
        }
    }
}
