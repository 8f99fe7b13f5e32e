package io.cleave.lab.fault;

import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Stops machines again and again, as busy hosts do. A machine's processes stop together, and each machine has stops of its own. */
public final class Starvation implements AutoCloseable {
    private final List<Thread> hosts = new ArrayList<>();
    private final SplittableRandom random;

    Starvation(long seed) {
        random = new SplittableRandom(seed);
    }

    /** A process that is on no machine, such as a store member, counts as one by itself. */
    void addAll(List<ServerProcess> processes, double share) {
        Map<String, List<ServerProcess>> byMachine = processes.stream()
                .filter(ServerProcess::isHere)
                .collect(Collectors.groupingBy(
                        process -> process.machine().isEmpty() ? process.name() : process.machine(),
                        TreeMap::new,
                        Collectors.toList()));
        byMachine.values().forEach(machine -> add(() -> machine, unused -> share));
    }

    /** @param shareAt the share of the time for which it runs, at a moment of the {@link LabClock} */
    void add(Supplier<List<ServerProcess>> machine, LongToDoubleFunction shareAt) {
        SplittableRandom own = random.split();
        hosts.add(Threads.named("starving").newThread(() -> {
            try {
                starve(machine, new StopSchedule(shareAt, own, LabClock.now()));
            } catch (InterruptedException over) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    void begin() {
        hosts.forEach(Thread::start);
    }

    private static void starve(Supplier<List<ServerProcess>> machine, StopSchedule schedule)
            throws InterruptedException {
        while (!Thread.currentThread().isInterrupted()) {
            long now = LabClock.now();
            if (!schedule.isDue(now)) {
                LabClock.sleepUntil(schedule.lookAgainAt());
                continue;
            }
            List<ServerProcess> stopped = machine.get();
            stopped.forEach(ServerProcess::withhold);
            try {
                LabClock.sleepUntil(now + schedule.length());
            } finally {
                stopped.forEach(ServerProcess::release);
            }
            schedule.stopped(now, LabClock.now());
        }
    }

    /** Returns once every process runs again. */
    @Override
    public void close() {
        hosts.forEach(Thread::interrupt);
        try {
            for (Thread host : hosts) {
                host.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
