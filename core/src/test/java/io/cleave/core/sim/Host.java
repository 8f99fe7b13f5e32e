package io.cleave.core.sim;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * A simulated process, which can be paused, crashed and started again. All that it does runs through {@link #after},
 * so a pause holds it back and a crash forgets it. Its clocks agree with nobody else's.
 */
public abstract class Host implements Clock, Executor, Network {
    protected final World world;
    protected final SimulatedNetwork wire;
    private final Deque<Runnable> backlog = new ArrayDeque<>();
    private final long wallSkewMs;
    private Address address;
    private long nanosOrigin;
    private int life;
    private boolean up;
    private boolean paused;

    protected Host(World world, SimulatedNetwork wire, String name) {
        this.world = world;
        this.wire = wire;
        address = new Address(name, 1);
        wallSkewMs = world.random.nextLong(-5, 5);
        wire.attach(this);
    }

    /** Builds the process's state from nothing. */
    protected abstract void boot();

    protected abstract void receive(Address from, Message message);

    public Address address() {
        return address;
    }

    /** From now on, what is sent to another disk at this address doesn't arrive. */
    protected void runOnDisk(long disk) {
        address = address.onDisk(disk);
    }

    boolean isDown() {
        return !up;
    }

    public boolean isRunning() {
        return up && !paused;
    }

    /** Grows with each crash, and again with each start. */
    public int life() {
        return life;
    }

    public void start() {
        if (!up) {
            world.trace(() -> this + " starts");
            up = true;
            life++;
            nanosOrigin = world.random.nextLong(-1L << 50, 1L << 50);
            boot();
        }
    }

    public void crash() {
        world.trace(() -> this + " crashes");
        life++;
        up = false;
        paused = false;
        backlog.clear();
    }

    boolean isPaused() {
        return paused;
    }

    void pause() {
        world.trace(() -> this + " is paused");
        paused = up;
    }

    void resume() {
        world.trace(() -> this + " runs on");
        paused = false;
        while (!backlog.isEmpty() && isRunning()) {
            backlog.remove().run();
        }
    }

    /** A way to run tasks in this life of the process, and in no later one. */
    public Executor thisLife() {
        int born = life;
        return task -> runIfAlive(born, task);
    }

    public void after(long delay, Runnable task) {
        int born = life;
        world.after(delay, () -> runIfAlive(born, task));
    }

    protected void every(long period, Runnable task) {
        after(world.random.nextLong(period), new Runnable() {
            @Override
            public void run() {
                after(period, this);
                task.run();
            }
        });
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public void send(Address to, Message message) {
        if (up) {
            wire.send(new SimulatedNetwork.Packet(address, to, message));
        }
    }

    @Override
    public long nanos() {
        return nanosOrigin + world.now();
    }

    @Override
    public long wallMillis() {
        return 1_800_000_000_000L + wallSkewMs + world.now() / World.MS;
    }

    protected void afterTask() {}

    private void runIfAlive(int born, Runnable task) {
        if (!up || born != life) {
            return;
        }
        if (paused || !backlog.isEmpty()) {
            backlog.add(() -> run(task));
        } else {
            run(task);
        }
    }

    private void run(Runnable task) {
        task.run();
        if (up) {
            afterTask();
        }
    }

    @Override
    public String toString() {
        return address.host();
    }
}
