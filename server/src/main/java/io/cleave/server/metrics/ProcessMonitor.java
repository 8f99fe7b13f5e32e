package io.cleave.server.metrics;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The health and the metrics of a whole process. It exists before the roles do, since a start can take long. */
public final class ProcessMonitor {
    private final List<String> roles;
    private final String node;
    private final Supplier<Optional<String>> livenessProblem;
    private final Map<String, Monitored> started = new ConcurrentHashMap<>();
    private final List<Consumer<Samples>> sources = new CopyOnWriteArrayList<>();
    private volatile Supplier<List<String>> rejoin = List::of;
    private volatile Supplier<Optional<String>> founding = () -> Optional.of("it runs no store member, or is starting");

    /** @param node the node's id, or empty */
    public ProcessMonitor(List<String> roles, String node, Supplier<Optional<String>> livenessProblem) {
        this.roles = List.copyOf(roles);
        this.node = node;
        this.livenessProblem = livenessProblem;
    }

    public void started(String role, Monitored part) {
        started.put(role, part);
        add(part::collect);
    }

    /** For metrics that belong to no one role. */
    public void add(Consumer<Samples> source) {
        sources.add(source);
    }

    /** Call it before the last role has started. */
    public void rejoinsBy(Supplier<List<String>> obstacles) {
        rejoin = obstacles;
    }

    public void foundsBy(Supplier<Optional<String>> member) {
        founding = member;
    }

    /** Tells its store member that the cluster is new, and returns why that isn't serving yet. */
    public Optional<String> found() {
        return founding.get();
    }

    /** Why a rolling restart shouldn't go on to the next process. */
    public List<String> rollingProblems() {
        List<String> own = readinessProblems();
        return own.isEmpty() ? rejoin.get() : own;
    }

    /** Why the process should be restarted, if it should. */
    public Optional<String> livenessProblem() {
        return livenessProblem.get();
    }

    /** A line for each role that isn't ready. */
    public List<String> readinessProblems() {
        return roles.stream()
                .flatMap(role -> problemOf(role).map(problem -> role + ": " + problem).stream())
                .toList();
    }

    /** In Prometheus's text format. It may block for a few seconds. */
    public byte[] scrape() {
        return PrometheusText.withJvmMetrics(samples -> {
            samples.add(Metric.PROCESS_INFO, 1, String.join(",", roles), node);
            roles.forEach(role -> samples.add(Metric.READY, problemOf(role).isEmpty(), role));
            sources.forEach(source -> source.accept(samples));
        });
    }

    private Optional<String> problemOf(String role) {
        Monitored part = started.get(role);
        return part == null ? Optional.of("it is starting") : part.readinessProblem();
    }
}
