package io.cleave.lab.net;

import com.sun.jna.NativeLong;
import io.cleave.lab.os.Libc;
import io.cleave.lab.os.Threads;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;

/**
 * Delays and loses packets. The kernel routes them into a tunnel device, and this writes them back when they are due.
 * Unlike netem, that works on every kernel that has tunnels.
 */
final class PacketDelayer {
    static final String DEVICE = "relay";

    private static final int READ_WRITE = 2;
    private static final NativeLong TUNSETIFF = new NativeLong(0x400454ca);
    private static final short TUN_WITHOUT_HEADER = 0x1001;
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;
    /** Beyond this it drops packets, as a router with a full buffer does. */
    private static final int MAX_HELD = 200_000;

    /** What happens to the packets from some addresses to others. */
    record Hindrance(Set<Integer> sources, Set<Integer> destinations, Duration delay, double loss) {}

    private record Held(byte[] packet, long dueNanos) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.signum(dueNanos - ((Held) other).dueNanos);
        }
    }

    private final List<Hindrance> hindrances = new CopyOnWriteArrayList<>();
    private final DelayQueue<Held> held = new DelayQueue<>();
    private final SplittableRandom random;
    private final int tunnel;

    PacketDelayer(long seed) {
        random = new SplittableRandom(seed);
        tunnel = Libc.open("/dev/net/tun", READ_WRITE);
        ByteBuffer request = ByteBuffer.allocate(40).order(ByteOrder.nativeOrder());
        request.put(DEVICE.getBytes(StandardCharsets.US_ASCII)).putShort(16, TUN_WITHOUT_HEADER);
        if (tunnel < 0 || Libc.ioctl(tunnel, TUNSETIFF, request.array()) < 0) {
            throw Sandbox.missing("/dev/net/tun, which `slow` also needs, can't be used");
        }
        Threads.start("relay-in", this::take);
        Threads.start("relay-out", this::release);
    }

    void add(Hindrance hindrance) {
        hindrances.add(hindrance);
    }

    void remove(Hindrance hindrance) {
        hindrances.remove(hindrance);
    }

    private void take() {
        byte[] buffer = new byte[VirtualNetwork.MTU];
        while (true) {
            int length =
                    Libc.read(tunnel, buffer, new NativeLong(buffer.length)).intValue();
            if (length >= DESTINATION_OFFSET + Integer.BYTES) {
                hold(Arrays.copyOf(buffer, length));
            }
        }
    }

    private void hold(byte[] packet) {
        int source = ByteBuffer.wrap(packet).getInt(SOURCE_OFFSET);
        int destination = ByteBuffer.wrap(packet).getInt(DESTINATION_OFFSET);
        long due = System.nanoTime();
        for (Hindrance hindrance : hindrances) {
            if (hindrance.sources().contains(source) && hindrance.destinations().contains(destination)) {
                if (random.nextDouble() < hindrance.loss()) {
                    return;
                }
                due += hindrance.delay().toNanos();
            }
        }
        if (held.size() < MAX_HELD) {
            held.add(new Held(packet, due));
        }
    }

    private void release() {
        try {
            while (true) {
                byte[] packet = held.take().packet();
                Libc.write(tunnel, packet, new NativeLong(packet.length));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
