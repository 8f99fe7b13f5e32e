package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;

import io.cleave.common.SystemClock;
import io.cleave.core.protocol.Directory;
import io.cleave.core.rollback.Acknowledged;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.AcknowledgedFile;
import io.cleave.server.loss.LossFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Runs those who may notice that a log has ended too early, with a data folder of their own. */
final class LossWitnesses {
    private final LogCluster cluster;
    private final Path folder;
    private final int node;
    private final List<Acknowledged> sent = new CopyOnWriteArrayList<>();

    LossWitnesses(LogCluster cluster, Path folder) throws IOException {
        this(cluster, folder, 0);
    }

    LossWitnesses(LogCluster cluster, Path folder, int node) throws IOException {
        this.node = node;
        this.cluster = cluster;
        this.folder = Files.createDirectories(folder.resolve("witness"));
    }

    /** The writer's process takes its note, and ends. */
    void writerNotes(WrittenLog log) {
        try (WriterWitness witness = writer(cluster.members.table())) {
            witness.start(known -> CompletableFuture.completedFuture(Map.of(log.id, log.durable)));
            eventually().until(() -> noted().stream().anyMatch(note -> note.entries() == log.durable));
        }
    }

    /** This node's process takes the notes that a writer has sent, and ends. */
    void keepsNotesOf(LossWitnesses writer) {
        try (WriterWitness witness = writer(cluster.members.table())) {
            writer.sent.forEach(witness::keep);
            witness.start(known -> CompletableFuture.completedFuture(Map.of()));
            eventually().until(() -> !noted().isEmpty());
        }
    }

    /** The notes so far then look that much older. */
    void clockIsSetForward(Duration step) throws IOException {
        new AcknowledgedFile(folder)
                .write(
                        "test",
                        noted().stream()
                                .map(note -> new Acknowledged(
                                        note.logId(),
                                        note.entries(),
                                        note.tableEpoch(),
                                        note.atMs() - step.toMillis(),
                                        note.tableVersion(),
                                        note.atStoreMs()))
                                .toList());
    }

    /** Its next process compares the note with the closed log. */
    List<String> writerReports(WrittenLog log) throws IOException {
        return writerReports(
                cluster.members.evict(Incarnation.ofLog(log.id).node()).table());
    }

    List<String> writerReports(Table table) throws IOException {
        try (WriterWitness witness = writer(table)) {
            witness.start(known -> CompletableFuture.completedFuture(Map.of()));
            eventually().until(() -> noted().isEmpty());
            List<String> reports = reports();
            eventually().until(() -> witness.reports() == reports.size());
            return reports;
        }
    }

    /** The node makes a pass over its disk. */
    List<String> diskReports(int node, Table table) throws Exception {
        new DiskSweeper(node, cluster.newChains(), cluster.bookie(node), new LossFolder(folder), Scheduler.SYSTEM)
                .sweep(table, cluster.chains.logIds().join());
        return reports();
    }

    void dismissAll() throws IOException {
        for (Path report : reportFiles()) {
            Files.delete(report);
        }
    }

    private WriterWitness writer(Table table) {
        Table raised = table.apply(new Commit(
                table.version() + 1,
                table.ringVersion(),
                1,
                0,
                0,
                "",
                "",
                List.of(new Change.RaiseFormatLevel(FormatLevel.SIXTH))));
        return new WriterWitness(
                folder,
                cluster.session,
                () -> raised,
                new NoteSender(
                        node, (to, message) -> sent.add(((Directory.LogNote) message).note()), SystemClock.INSTANCE));
    }

    /** A line that is being written reads as none, so a missing note is read again. */
    private List<Acknowledged> noted() throws IOException {
        List<Acknowledged> first = new AcknowledgedFile(folder).read("test");
        return first.isEmpty() ? new AcknowledgedFile(folder).read("test") : first;
    }

    private List<String> reports() throws IOException {
        List<String> texts = new ArrayList<>();
        for (Path report : reportFiles()) {
            texts.add(Files.readString(report));
        }
        return texts;
    }

    private List<Path> reportFiles() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(".txt")).toList();
        }
    }
}
