package io.cleave.lab.cluster;

import io.cleave.core.ring.Address;
import io.cleave.lab.bookkeeper.StockRole;
import io.cleave.lab.bookkeeper.StockSettings;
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
            return configOf(settings);
        }
    }

    static Config configOf(Map<Setting, String> settings) {
        return new Config(settings.entrySet().stream()
                .collect(Collectors.toMap(setting -> setting.getKey().key(), Map.Entry::getValue)));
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
        List<Address> members = (store.isEmpty()
                        ? nodes.stream().map(host -> new Address(host.address(), hosts.claimStorePorts(host)))
                        : store.stream().map(host -> new Address(host.address(), host.firstPort())))
                .toList();
        shared.put(Setting.STORE_MEMBERS, join(members.stream()));
        if (spec.needsBookies()) {
            shared.put(Setting.BOOKKEEPER_URI, StockSettings.metadataUri(members));
        }
        shared.put(
                Setting.PEERS,
                join(nodes.stream().limit(WITNESSES).map(host -> new Address(host.address(), host.peerPort()))));
        shared.put(Setting.PARTITIONS, Integer.toString(spec.partitions()));
        shared.put(Setting.FOUNDING_NODES, Integer.toString(spec.nodes()));
        shared.put(Setting.COORDINATORS, Integer.toString(spec.coordinators()));
        shared.putAll(sizing.settings());
        shared.putAll(spec.settings());

        for (int id = 1; id <= store.size(); id++) {
            founders.add(place(
                    "store-" + id,
                    store.get(id - 1),
                    inZone(id - 1, Map.of(Setting.ROLES, "store", Setting.STORE_ID, Integer.toString(id)))));
        }
        for (int id = 1; id <= spec.coordinators(); id++) {
            founders.add(place(
                    "coordinator-" + id,
                    hosts.claim("coordinator-" + id),
                    inZone(id - 1, Map.of(Setting.ROLES, "coordinator"))));
        }
        for (int id = 0; id < nodes.size(); id++) {
            founders.add(node(id, nodes.get(id)));
        }
        if (spec.needsBookies()) {
            addBookKeeper(hosts);
        }
    }

    /** BookKeeper's processes have none of Cleave's roles. */
    private void addBookKeeper(Hosts hosts) {
        for (int id = 0; id < hosts.bookiesFor(spec.machines()); id++) {
            String name = StockRole.BOOKIE.processName(id);
            founders.add(
                    place(name, hosts.claim(name), Map.of(Setting.ROLES, "", Setting.NODE_MACHINE, machineName(id))));
        }
        String name = StockRole.AUTO_RECOVERY.processName(1);
        founders.add(place(name, hosts.claim(name), Map.of(Setting.ROLES, "")));
    }

    static String machineName(int number) {
        return "machine-" + number;
    }

    /** Store members, then coordinators, then nodes, then any of BookKeeper's processes. */
    List<Place> founders() {
        return List.copyOf(founders);
    }

    Place node(int id, Host host) {
        Map<Setting, String> own = new EnumMap<>(Setting.class);
        own.put(Setting.NODE_ID, Integer.toString(id));
        own.put(Setting.NODE_MACHINE, machineName(id % spec.machines()));
        String roles = spec.coordinators() == 0 ? "node,coordinator" : "node";
        if (spec.storeMembers() == 0 && id < spec.nodes()) {
            roles += ",store";
            own.put(Setting.STORE_ID, Integer.toString(id + 1));
        }
        own.put(Setting.ROLES, roles);
        return place("node-" + id, host, inZone(id % spec.machines(), own));
    }

    private Map<Setting, String> inZone(int turn, Map<Setting, String> own) {
        Map<Setting, String> settings = new EnumMap<>(own);
        if (spec.zones() > 0) {
            settings.put(Setting.NODE_ZONE, "zone-" + turn % spec.zones());
        }
        return settings;
    }

    private Place place(String name, Host host, Map<Setting, String> own) {
        Map<Setting, String> settings = new EnumMap<>(shared);
        settings.putAll(own);
        settings.putAll(settingsOf(host));
        if ("store".equals(own.get(Setting.ROLES))) {
            settings.keySet()
                    .removeAll(List.of(Setting.KAFKA_PORT, Setting.PEER_PORT, Setting.BOOKIE_PORT, Setting.ADMIN_PORT));
        }
        return new Place(name, host, settings);
    }

    /** Those that go with the address. */
    Map<Setting, String> settingsOf(Host host) {
        Map<Setting, String> settings = new EnumMap<>(ports(host));
        settings.put(Setting.HOST, host.address());
        KeyFolder keys = spec.keys();
        if (keys != null) {
            Path folder = keys.serverFolder(host.address());
            settings.put(
                    Setting.SECURITY_DIR, (Files.exists(folder) ? folder : keys.addHost(host.address())).toString());
        }
        return settings;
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
                Integer.toString(host.adminPort()),
                Setting.METRICS_PORT,
                Integer.toString(host.metricsPort()));
    }

    private static String join(Stream<Address> addresses) {
        return addresses.map(Address::toString).collect(Collectors.joining(","));
    }
}
