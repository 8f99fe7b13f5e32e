package io.cleave.lab.net;

import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.config.Role;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One side of a network fault: some processes, and perhaps the lab's clients. */
public record Party(List<ServerProcess> processes, boolean clients) {
    public static Party of(List<ServerProcess> processes) {
        return new Party(processes, false);
    }

    public Party without(Party other) {
        return new Party(
                processes.stream()
                        .filter(process -> !other.processes.contains(process))
                        .toList(),
                clients && !other.clients);
    }

    public boolean isEmpty() {
        return processes.isEmpty() && !clients;
    }

    List<String> addresses() {
        return processes.stream().map(process -> process.host().address()).toList();
    }

    List<String> nodeAddresses() {
        return of(processes.stream().filter(process -> process.has(Role.NODE)).toList())
                .addresses();
    }

    @Override
    public String toString() {
        Stream<String> names = processes.size() > 8
                ? Stream.of(processes.size() + " processes")
                : processes.stream().map(ServerProcess::name);
        return Stream.concat(names, clients ? Stream.of("the clients") : Stream.of())
                .collect(Collectors.joining(", "));
    }
}
