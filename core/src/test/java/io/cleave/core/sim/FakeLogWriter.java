package io.cleave.core.sim;

import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** The writing end of one of the {@link FakeLogs}. */
final class FakeLogWriter implements Logs.Writer {
    private static final long RETRY = 50 * World.MS;
    private static final int MAX_ENTRY_BYTES = (4 << 20) - 4096;
    /** A real writer keeps these in direct memory, and its process ends when that is used up. */
    private static final int MAX_BYTES_NOT_DURABLE = 64 << 20;

    private final FakeLogs logs;
    private final World world;
    private final SimulatedNetwork wire;
    private final List<Long> bytesThrough = new ArrayList<>(List.of(0L));
    private final Host host;
    private final Executor life;
    private final long logId;
    private final FakeLog log;
    private final Logs.Listener listener;
    private int appended;
    private int reported;
    private long checksAsked;
    private boolean stopped;

    FakeLogWriter(FakeLogs logs, Host host, long logId, Logs.Listener listener) {
        this.logs = logs;
        world = logs.world;
        wire = logs.wire;
        this.host = host;
        this.life = host.thisLife();
        this.logId = logId;
        this.log = logs.log(logId);
        this.listener = listener;
    }

    @Override
    public boolean canCheckOpen() {
        return true;
    }

    @Override
    public int mostBytesUnderWay() {
        return wire.mostBytesToLogs;
    }

    @Override
    public void checkOpen() {
        check(++checksAsked);
    }

    /** As with an entry, the log may be closed while a good answer is on its way. */
    private void check(long checks) {
        world.after(wire.latency(), () -> {
            if (stopped) {
                return;
            }
            if (wire.reaches(host.address(), SimulatedNetwork.LOGS)
                    && wire.reaches(SimulatedNetwork.LOGS, host.address())) {
                Runnable answer = log.closed ? listener::fenced : () -> listener.checked(checks);
                world.after(wire.latency(), () -> life.execute(answer));
            } else {
                world.after(RETRY, () -> life.execute(() -> check(checks)));
            }
        });
    }

    @Override
    public void append(ByteBuffer entry) {
        byte[] bytes = new byte[entry.remaining()];
        world.require(bytes.length <= MAX_ENTRY_BYTES, () -> host + " wrote an entry of " + bytes.length + " bytes");
        entry.duplicate().get(bytes);
        if (!log.closed) {
            log.entries.add(bytes);
            logs.expiry.appended(logId);
        }
        int count = ++appended;
        bytesThrough.add(bytesThrough.get(count - 1) + bytes.length);
        long notDurable = bytesThrough.get(count) - bytesThrough.get(reported);
        world.require(
                notDurable <= MAX_BYTES_NOT_DURABLE, () -> host + " has piled up " + notDurable + " bytes for its log");
        world.trace(
                () -> "log %s gets entry %d, of %d bytes".formatted(Incarnation.ofLog(logId), count - 1, bytes.length));
        world.after(wire.latency(), () -> store(count));
        logs.onAppend.accept(host);
    }

    @Override
    public void checkpointed(long replayFrom) {
        long promised = logs.replayFromAt(logId, reported - 1);
        world.require(replayFrom <= promised, () -> host + " let go of entries that an heir may replay");
        log.replayFrom = replayFrom;
    }

    @Override
    public void abandon() {
        stopped = true;
    }

    private void store(int count) {
        boolean arrives = wire.reaches(host.address(), SimulatedNetwork.LOGS);
        if (arrives && !log.closed) {
            log.durable = Math.max(log.durable, count);
        }
        if (arrives && wire.reaches(SimulatedNetwork.LOGS, host.address())) {
            world.after(wire.latency(), () -> life.execute(() -> report(count)));
        } else if (count == appended && !stopped) {
            world.after(RETRY, () -> life.execute(() -> store(count)));
        }
    }

    private void report(int count) {
        if (stopped || count <= reported) {
            return;
        }
        if (count <= log.durable) {
            reported = count;
            world.trace(() -> "log " + Incarnation.ofLog(logId) + " hears that " + count + " entries are durable");
            listener.durable(count);
        } else {
            stopped = true;
            world.trace(() -> "log " + Incarnation.ofLog(logId) + " hears that it is fenced");
            listener.fenced();
        }
    }
}
