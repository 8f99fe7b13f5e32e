package io.cleave.core.sim;

import io.cleave.core.bytes.Codec;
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
public final class Wire {
    static final Address STORE = new Address("store", 1);
    static final Address LOGS = new Address("logs", 1);

    public record Packet(Address from, Address to, Message message) {}

    private record Direction(Address from, Address to) {}

    private final World world;
    private final Map<Address, Host> hosts = new HashMap<>();
    private final List<Direction> cuts = new ArrayList<>();
    private final List<Consumer<Packet>> taps = new ArrayList<>();
    private Predicate<Packet> dropped = packet -> false;
    private Weather weather = Weather.FAIR;

    public Wire(World world) {
        this.world = world;
    }

    Weather weather() {
        return weather;
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    long latency() {
        return weather.latency(world);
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
    Runnable cut(Address from, Address to) {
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
        weather = Weather.FAIR;
    }

    boolean reaches(Address from, Address to) {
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
        Host receiver = hosts.get(to);
        boolean lost = !reaches(from, to) || dropped.test(packet) || world.chance(weather.loss());
        world.trace(() -> from.host() + " -> " + to.host() + (lost ? " LOST " : " ") + describe(message));
        if (receiver == null || lost) {
            return;
        }
        // A few go through the codec, which shows that every message can; all would double the cost of a run.
        Message sent = world.chance(0.02) ? Codec.decode(Message.class, Codec.encode(Message.class, message)) : message;
        do {
            world.after(latency(), () -> receiver.thisLife().execute(() -> receiver.receive(from, sent)));
        } while (world.chance(weather.duplicates()));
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
