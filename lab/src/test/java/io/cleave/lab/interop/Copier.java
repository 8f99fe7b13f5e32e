package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A running program that reads a topic as a group's only member, and writes each record to another topic. */
record Copier(Library library, Via via, String group, String target, Process process, Path output)
        implements AutoCloseable {
    private static final String READ = "read ";

    static Copier start(
            Library library, Via via, String servers, String group, String source, String target, Path folder) {
        List<String> command = new ArrayList<>(library.command());
        command.addAll(List.of(servers, group, source, target));
        Path output = folder.resolve(library + "-" + via + ".out");
        Process process = Programs.startTied(new ProcessBuilder(command)
                .directory(Needs.interop().toFile())
                .redirectOutput(output.toFile())
                .redirectError(folder.resolve(library + "-" + via + ".errors").toFile()));
        return new Copier(library, via, group, target, process, output);
    }

    /** The values that its consumer has been given so far. */
    List<String> read() throws IOException {
        return Files.readAllLines(output).stream()
                .filter(line -> line.startsWith(READ))
                .map(line -> line.substring(READ.length()))
                .toList();
    }

    /** Only one whose client commits no position before it has read a record says so. */
    boolean saysItHasBegun() throws IOException {
        return Files.readAllLines(output).contains("begun");
    }

    /** Of its group. The cluster must have a gateway. */
    int generation(Stock stock, Admin admin) throws Exception {
        for (int generation = 1; generation < 100; generation++) {
            if (hasGeneration(stock, admin, generation)) {
                return generation;
            }
        }
        throw new AssertionError(group + " has rebalanced a hundred times");
    }

    /** No request tells a group's generation, but a heartbeat in its member's name passes only with the right one. */
    private boolean hasGeneration(Stock stock, Admin admin, int generation) throws Exception {
        var described = Objects.requireNonNull(
                admin.describeConsumerGroups(List.of(group)).all().get().get(group));
        if (described.members().isEmpty()) {
            return false;
        }
        String member = described.members().iterator().next().consumerId();
        try (RawClient gateway = new RawClient(stock.cluster().gateways().get(0).address())) {
            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(group)
                    .setMemberId(member)
                    .setGenerationId(generation);
            return gateway.call(heartbeat, new HeartbeatResponseData()).errorCode() != Errors.ILLEGAL_GENERATION.code();
        }
    }

    boolean mayRebalance() {
        return via == Via.NODES && library.rejoinsAtANewCoordinator();
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
    }

    @Override
    public String toString() {
        return "%s via %s, whose output is in %s".formatted(library, via, output);
    }
}
