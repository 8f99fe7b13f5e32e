package io.cleave.core.sim;

import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The simulated network. The store and the logs are places on it too, so that a host can be cut off from them. */
public final class SimulatedNetwork {
    public static final Address STORE = new Address("store", 1);
    public static final Address LOGS = new Address("logs", 1);

    public record Packet(Address from, Address to, Message message) {}

    private record Direction(Address from, Address to) {
        Direction {
            from = placeOf(from);
            to = placeOf(to);
        }
    }

    /** How much one writer may have under way. */
    int mostBytesToLogs = Integer.MAX_VALUE;

    private final World world;
    private final Map<Address, Host> hosts = new HashMap<>();
    private final List<Direction> cuts = new ArrayList<>();
    private final List<Consumer<Packet>> taps = new ArrayList<>();
    private Predicate<Packet> dropped = packet -> false;
    private BackgroundFaults background = BackgroundFaults.FAIR;

    public SimulatedNetwork(World world) {
        this.world = world;
    }

    public BackgroundFaults background() {
        return background;
    }

    public void setWeather(BackgroundFaults background) {
        this.background = background;
    }

    public long latency() {
        return background.latency(world);
    }

    /** Shows the tap every message as it is sent. */
    public void tap(Consumer<Packet> tap) {
        taps.add(tap);
    }

    /** Loses the messages that match, in place of those that an earlier call lost. */
    public void drop(Predicate<Packet> which) {
        dropped = which;
    }

    /** Loses everything in one direction, and returns what undoes that. */
    public Runnable cut(Address from, Address to) {
        world.trace(() -> "cut " + from.host() + " -> " + to.host());
        Direction direction = new Direction(from, to);
        cuts.add(direction);
        return () -> {
            world.trace(() -> "mend " + from.host() + " -> " + to.host());
            cuts.remove(direction);
        };
    }

    void heal() {
        cuts.clear();
        dropped = packet -> false;
        background = BackgroundFaults.FAIR;
    }

    public boolean reaches(Address from, Address to) {
        return cuts.isEmpty() || !cuts.contains(new Direction(from, to));
    }

    void attach(Host host) {
        hosts.put(host.address(), host);
    }

    void send(Packet packet) {
        Address from = packet.from();
        Address to = packet.to();
        Message message = packet.message();
        taps.forEach(tap -> tap.accept(packet));
        Host receiver = hosts.get(placeOf(to));
        boolean misdirected =
                receiver != null && !to.isServedBy(receiver.address().disk());
        boolean lost = misdirected || !reaches(from, to) || dropped.test(packet) || world.chance(background.loss());
        world.trace(() -> from.host() + " -> " + to.host() + (lost ? " LOST " : " ") + describe(message));
        if (receiver == null || lost) {
            return;
        }
        // A few go through the codec, which shows that every message can; all would double the cost of a run.
        Message sent = world.chance(0.02) ? Formats.MESSAGE.decode(Formats.MESSAGE.encode(message)) : message;
        do {
            world.after(latency(), () -> receiver.thisLife().execute(() -> receiver.receive(from, sent)));
        } while (world.chance(background.duplicates()));
    }

    private static Address placeOf(Address address) {
        return address.onDisk(Address.ANY_DISK);
    }

    private static String describe(Message message) {
        if (message instanceof Gossip.Rumour rumour) {
            return "Rumour " + rumour.version();
        } else if (message instanceof Gossip.Commits commits) {
            return "Commits " + commits.commits().stream().map(Commit::version).toList();
        } else if (message instanceof Gossip.WholeTable whole) {
            return "WholeTable " + whole.snapshot().version();
        }
        return message.toString().replaceAll("\\[B@\\w+", "…");
    }
}
