package io.cleave.lab.net;

import io.cleave.core.Invariant;
import io.cleave.lab.cluster.Host;
import io.cleave.lab.cluster.Hosts;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A network in which every process has a namespace of its own, with one cable to the lab's namespace. That routes
 * between them, so it is where packets are dropped and delayed. It is also where the clients are.
 *
 * <p>"The clients" means the lab's connections to Kafka ports. Those to the store and the admin API are how the lab
 * watches and steers, and no fault touches them.
 */
public final class VirtualNetwork implements Hosts {
    static final int MTU = 9000;

    /** From the range that is set aside for benchmarks, so that it can't be mistaken for a real network. */
    private static final String PREFIX = "198.18.";

    private static final String HUB = PREFIX + "255.254";
    private static final int KAFKA_PORT = 9092;
    private static final int STORE_PORT = 9620;
    /**
     * With one address at both ends of every cable nobody needs ARP, whose table holds only 1,024 entries by default.
     */
    private static final String CABLE_END = "address 02:00:00:00:00:01 arp off mtu " + MTU + " up";

    /** A fault that is ready, so that it can begin without delay. */
    public record Disturbance(Runnable begin, Runnable end) {}

    private final Nftables filter;
    private final List<Process> holders = new ArrayList<>();
    private final AtomicInteger disturbances = new AtomicInteger();
    private final Map<String, String> cableByAddress = new ConcurrentHashMap<>();
    private final long seed;
    private @Nullable PacketDelayer relay;

    /** Works only inside a {@link Sandbox}. */
    public VirtualNetwork(long seed) throws IOException {
        Invariant.check(Sandbox.isInside() && !hasAddresses(), "the lab changes no network but a new one of its own");
        this.seed = seed;
        filter = new Nftables();
        set("ip_forward", 1);
        set("conf/all/rp_filter", 0);
        set("conf/default/rp_filter", 0);
        // These two let the clients' own packets take the detour through the relay.
        set("conf/all/accept_local", 1);
        set("ip_early_demux", 0);
        ip(List.of(), "link set lo up", "address add " + HUB + "/32 dev lo");
    }

    @Override
    public synchronized Host claim(String process) {
        int index = holders.size();
        String address = PREFIX + index / 250 + "." + (index % 250 + 1);
        String cable = "cable" + index;
        cableByAddress.put(address, cable);
        long holder = newNamespace();
        List<String> enter = List.of(Sandbox.tool("nsenter"), "--net=/proc/" + holder + "/ns/net");
        ip(
                List.of(),
                "link add %s type veth peer name eth0 netns %d".formatted(cable, holder),
                "link set %s %s".formatted(cable, CABLE_END),
                "route add %s/32 dev %s src %s".formatted(address, cable, HUB));
        ip(
                enter,
                "link set lo up",
                "link set eth0 " + CABLE_END,
                "address add %s/32 dev eth0".formatted(address),
                "route add %s0.0/16 via %s dev eth0 onlink".formatted(PREFIX, HUB));
        return new Host(address, KAFKA_PORT, enter);
    }

    @Override
    public int claimStorePorts(Host node) {
        return STORE_PORT;
    }

    /** Drops the packets from one party to the other, and those coming back unless {@code oneWay}. */
    public Disturbance cut(Party from, Party to, boolean oneWay) {
        List<String> rules = new ArrayList<>(rules(from, to, "drop"));
        if (!oneWay) {
            rules.addAll(rules(to, from, "drop"));
        }
        return filtering(rules);
    }

    /** Drops only what passes between the two parties on one port, at either end. */
    public Disturbance cutPort(Party one, Party other, int port) {
        List<String> rules = new ArrayList<>();
        for (String end : List.of("sport", "dport")) {
            String verdict = "tcp %s %d drop".formatted(end, port);
            rules.addAll(rules(one, other, verdict));
            rules.addAll(rules(other, one, verdict));
        }
        return filtering(rules);
    }

    /** Answers what one party sends the other on one port, at either end, with a reset, as if nothing listened. */
    public Disturbance refusePort(Party from, Party to, int port) {
        return filtering(Stream.of("sport", "dport")
                .flatMap(end -> rules(from, to, "tcp %s %d reject with tcp reset".formatted(end, port)).stream())
                .toList());
    }

    /** Delays the packets from one party to the other, and loses a share of them. */
    public Disturbance slow(Party from, Party to, Duration delay, double loss) {
        PacketDelayer.Hindrance hindrance =
                new PacketDelayer.Hindrance(numericAddresses(from), numericAddresses(to), delay, loss);
        PacketDelayer detour = relay();
        Disturbance marking = filtering(rules(from, to, "meta mark set 1"));
        return new Disturbance(
                () -> {
                    detour.add(hindrance);
                    marking.begin().run();
                },
                () -> {
                    marking.end().run();
                    detour.remove(hindrance);
                });
    }

    /** Limits each process's cable, both ways. Packets that would queue for over a fifth of a second are lost. */
    public Disturbance throttle(Party party, int mbitPerSecond) {
        String limit = " tbf rate %dmbit burst 128k latency 200ms".formatted(mbitPerSecond);
        return new Disturbance(() -> shape(party, "replace", limit), () -> shape(party, "delete", ""));
    }

    private void shape(Party party, String verb, String queue) {
        for (ServerProcess process : party.processes()) {
            batch("tc", process.host().enter(), "qdisc " + verb + " dev eth0 root" + queue);
            batch(
                    "tc",
                    List.of(),
                    "qdisc " + verb + " dev "
                            + cableByAddress.get(process.host().address()) + " root" + queue);
        }
    }

    private static Set<Integer> numericAddresses(Party party) {
        return Stream.concat(party.addresses().stream(), party.clients() ? Stream.of(HUB) : Stream.of())
                .map(address -> Arrays.stream(address.split("\\."))
                        .map(Integer::valueOf)
                        .reduce(0, (high, low) -> high << 8 | low))
                .collect(Collectors.toSet());
    }

    private static List<String> rules(Party from, Party to, String verdict) {
        List<String> rules = new ArrayList<>();
        String arriving = "arriving iifname != %s ip saddr ".formatted(PacketDelayer.DEVICE);
        if (!from.processes().isEmpty() && !to.processes().isEmpty()) {
            rules.add(
                    arriving + "%s ip daddr %s %s".formatted(setOf(from.addresses()), setOf(to.addresses()), verdict));
        }
        if (to.clients() && !from.nodeAddresses().isEmpty()) {
            rules.add(arriving
                    + "%s ip daddr %s tcp sport %d %s"
                            .formatted(setOf(from.nodeAddresses()), HUB, KAFKA_PORT, verdict));
        }
        if (from.clients() && !to.nodeAddresses().isEmpty()) {
            rules.add("leaving ip daddr %s tcp dport %d %s".formatted(setOf(to.nodeAddresses()), KAFKA_PORT, verdict));
        }
        return rules;
    }

    /** Each fault has a table of its own, so that faults can overlap and end in any order. */
    private Disturbance filtering(List<String> rules) {
        String table = "ip fault" + disturbances.incrementAndGet();
        String begin = """
                add table %1$s
                add chain %1$s arriving { type filter hook prerouting priority mangle; }
                add chain %1$s leaving { type route hook output priority mangle; }
                """.formatted(table)
                + rules.stream()
                        .map(rule -> "add rule " + table + " " + rule + "\n")
                        .collect(Collectors.joining());
        return new Disturbance(() -> filter.run(begin), () -> filter.run("delete table " + table));
    }

    private synchronized PacketDelayer relay() {
        if (relay == null) {
            relay = new PacketDelayer(seed);
            // Marked packets take the detour even if they are for the lab itself, so that rule must come first.
            ip(
                    List.of(),
                    "link set %s mtu %d txqueuelen 20000 up".formatted(PacketDelayer.DEVICE, MTU),
                    "route add default dev %s table 1".formatted(PacketDelayer.DEVICE),
                    "rule add priority 10 fwmark 1 table 1",
                    "rule add priority 20 table local",
                    "rule delete priority 0");
        }
        return relay;
    }

    /** A namespace lasts while a process is in it. This one ends when the lab's end of its input closes. */
    private long newNamespace() {
        try {
            Process holder = new ProcessBuilder(Sandbox.tool("unshare"), "--net", "sh", "-c", "echo; exec cat").start();
            holders.add(holder);
            if (holder.getInputStream().read() < 0) {
                throw Sandbox.missing("no more network namespaces can be made");
            }
            return holder.pid();
        } catch (IOException e) {
            throw new LabException("can't make a network namespace", e);
        }
    }

    private static boolean hasAddresses() {
        try {
            return NetworkInterface.networkInterfaces()
                    .anyMatch(device -> device.inetAddresses().findAny().isPresent());
        } catch (SocketException noneConfigured) {
            return false;
        }
    }

    private static void ip(List<String> enter, String... commands) {
        batch("ip", enter, commands);
    }

    private static void batch(String tool, List<String> enter, String... commands) {
        List<String> command = new ArrayList<>(enter);
        command.addAll(List.of(Sandbox.tool(tool), "-batch", "-"));
        Programs.run(command, String.join("\n", commands) + "\n");
    }

    private static void set(String option, int value) throws IOException {
        Files.writeString(Path.of("/proc/sys/net/ipv4", option), Integer.toString(value));
    }

    private static String setOf(List<String> addresses) {
        return "{ " + String.join(", ", addresses) + " }";
    }

    @Override
    public synchronized void close() {
        holders.forEach(Process::destroy);
    }
}
