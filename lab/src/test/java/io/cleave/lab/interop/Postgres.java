package io.cleave.lab.interop;

import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A new database server of Debian's PostgreSQL, on the loopback address. */
final class Postgres implements AutoCloseable {
    private final Path programs;
    private final Path folder;
    private final String port;
    private final Service server;

    Postgres(Path parent, int port) throws IOException {
        try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
            programs = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
        }
        this.port = Integer.toString(port);
        folder = Folders.create(parent.resolve("postgres"));
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        String data = folder.resolve("data").toString();
        Programs.run(command("initdb", "--no-sync", "--auth=trust", "--username=postgres", data), "");
        server = Service.start(
                parent.resolve("postgres.log"),
                command("postgres", "-D", data, "-h", "127.0.0.1", "-p", this.port, "-k", "", "--wal_level=logical"));
        Service.await("PostgreSQL answers").untilAsserted(() -> execute("select 1"));
    }

    void execute(String sql) {
        Programs.run(command("psql", "-h", "127.0.0.1", "-p", port, "-U", "postgres", "-v", "ON_ERROR_STOP=1"), sql);
    }

    @Override
    public void close() {
        server.stop();
        Folders.delete(folder);
    }

    /** PostgreSQL refuses to run as root. */
    private List<String> command(String program, String... arguments) {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(
                    List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=KILL"));
        }
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        return command;
    }
}
