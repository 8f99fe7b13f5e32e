package io.cleave.lab.cluster;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which processes a cluster has, and what each one's configuration says. */
final class Layout {
    private static final int WITNESSES = 5;

    /** One process, before it has a folder. */
    record Place(String name, Host host, Map<Setting, String> settings) {
        Config config() {
            return new Config(settings.entrySet().stream()
                    .collect(Collectors.toMap(setting -> setting.getKey().key(), Map.Entry::getValue)));
        }
    }

    private final ClusterSpec spec;
    private final Map<Setting, String> shared = new EnumMap<>(Setting.class);
    private final List<Place> founders = new ArrayList<>();

    Layout(ClusterSpec spec, Sizing sizing, Hosts hosts) {
        this.spec = spec;
        List<Host> store = IntStream.rangeClosed(1, spec.storeMembers())
                .mapToObj(id -> hosts.claim("store-" + id))
                .toList();
        List<Host> nodes = IntStream.range(0, spec.nodes())
                .mapToObj(id -> hosts.claim("node-" + id))
                .toList();
        shared.put(
                Setting.STORE_MEMBERS, join(store.stream().map(host -> new Address(host.address(), host.firstPort()))));
        shared.put(
                Setting.PEERS,
                join(nodes.stream().limit(WITNESSES).map(host -> new Address(host.address(), host.peerPort()))));
        shared.put(Setting.PARTITIONS, Integer.toString(spec.partitions()));
        shared.put(Setting.FOUNDING_NODES, Integer.toString(spec.nodes()));
        shared.putAll(sizing.settings());
        shared.putAll(spec.settings());

        for (int id = 1; id <= store.size(); id++) {
            founders.add(place(
                    "store-" + id,
                    store.get(id - 1),
                    Map.of(Setting.ROLES, "store", Setting.STORE_ID, Integer.toString(id))));
        }
        for (int id = 1; id <= spec.coordinators(); id++) {
            founders.add(
                    place("coordinator-" + id, hosts.claim("coordinator-" + id), Map.of(Setting.ROLES, "coordinator")));
        }
        for (int id = 0; id < nodes.size(); id++) {
            founders.add(node(id, nodes.get(id)));
        }
    }

    /** Store members, then coordinators, then nodes. */
    List<Place> founders() {
        return List.copyOf(founders);
    }

    Place node(int id, Host host) {
        return place(
                "node-" + id,
                host,
                Map.of(
                        Setting.ROLES,
                        spec.coordinators() == 0 ? "node,coordinator" : "node",
                        Setting.NODE_ID,
                        Integer.toString(id),
                        Setting.NODE_MACHINE,
                        "machine-" + id % spec.machines()));
    }

    private Place place(String name, Host host, Map<Setting, String> own) {
        Map<Setting, String> settings = new EnumMap<>(shared);
        settings.putAll(own);
        settings.put(Setting.HOST, host.address());
        KeyFolder keys = spec.keys();
        if (keys != null) {
            Path folder = keys.serverFolder(host.address());
            settings.put(
                    Setting.SECURITY_DIR, (Files.exists(folder) ? folder : keys.addHost(host.address())).toString());
        }
        if (!own.containsKey(Setting.STORE_ID)) {
            settings.putAll(ports(host));
        }
        return new Place(name, host, settings);
    }

    static Map<Setting, String> ports(Host host) {
        return Map.of(
                Setting.KAFKA_PORT,
                Integer.toString(host.kafkaPort()),
                Setting.PEER_PORT,
                Integer.toString(host.peerPort()),
                Setting.BOOKIE_PORT,
                Integer.toString(host.bookiePort()),
                Setting.ADMIN_PORT,
                Integer.toString(host.adminPort()));
    }

    private static String join(Stream<Address> addresses) {
        return addresses.map(Address::toString).collect(Collectors.joining(","));
    }
}
