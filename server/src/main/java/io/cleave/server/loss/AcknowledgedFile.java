package io.cleave.server.loss;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.cleave.core.rollback.Acknowledged;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A node's note of what it has acknowledged: one line with a checksum, the cluster's id, and six numbers for each log.
 * Earlier builds write and read only the first four or five.
 * It is written in place and never synced, so that it costs the disk's own syncs nothing. An older note is still true, and
 * a damaged one counts as missing.
 */
public final class AcknowledgedFile {
    private final Path file;

    public AcknowledgedFile(Path dataDir) {
        file = dataDir.resolve("acknowledged");
    }

    /** Nothing if it is another cluster's, as in a fork. */
    public List<Acknowledged> read(String clusterId) throws IOException {
        String line = Files.notExists(file)
                ? ""
                : Files.readString(file, ISO_8859_1).lines().findFirst().orElse("");
        String body = line.substring(line.indexOf(' ') + 1);
        List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(body);
        if (!line.equals(checked(body)) || !words.get(0).equals(clusterId)) {
            return List.of();
        }
        return words.stream()
                .skip(1)
                .map(log ->
                        Splitter.on(',').splitToStream(log).map(Long::valueOf).toList())
                .map(numbers -> new Acknowledged(
                        numbers.get(0),
                        numbers.get(1),
                        numbers.get(2),
                        numbers.get(3),
                        numbers.size() > 4 ? numbers.get(4) : 0,
                        numbers.size() > 5 ? numbers.get(5) : 0))
                .toList();
    }

    public void write(String clusterId, Collection<Acknowledged> logs) throws IOException {
        String body = logs.stream()
                .map(log -> " " + log.logId() + "," + log.entries() + "," + log.tableEpoch() + "," + log.atMs() + ","
                        + log.tableVersion() + (log.atStoreMs() == 0 ? "" : "," + log.atStoreMs()))
                .collect(Collectors.joining("", clusterId, ""));
        Files.writeString(file, checked(body) + "\n", ISO_8859_1, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private static String checked(String body) {
        return Hashing.crc32c().hashString(body, ISO_8859_1) + " " + body;
    }
}
