package io.cleave.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.format.Format;
import io.cleave.core.format.Formats;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.table.FormatLevel;
import io.cleave.server.net.Hello;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.cleave.server.store.Backup;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What another version might leave behind is refused in words that name the format. PeersTest covers the hello. */
class FormatsTest {
    private static final byte[] OF_FORMAT_2 = {2, 0, 0, 0};

    @TempDir
    Path folder;

    @Test
    void recordsInTheStoreAndOnTheWire() {
        for (Format<?> format : List.of(Formats.COMMIT, Formats.SNAPSHOT, Formats.MESSAGE, Formats.RING_UPDATE)) {
            assertThatThrownBy(() -> format.decode(OF_FORMAT_2)).hasMessageContaining("format 2");
        }
    }

    @Test
    void aLogEntry() {
        assertThatThrownBy(() -> EntryHeader.read(new ByteReader(OF_FORMAT_2))).hasMessageContaining("format 2");
    }

    @Test
    void aDataFolder() throws IOException {
        ClusterIdentity.open(folder).close();
        Files.move(folder.resolve("format-4-level-1-r2"), folder.resolve("format-3"));
        assertThatThrownBy(() -> ClusterIdentity.open(folder)).hasMessageContaining("is in format 3");
    }

    /** Those builds knew only this mark, entries of format 1 and peers of format 4. */
    @Test
    void developmentBuildsAreKeptFromWhatThisOneWrites() throws IOException {
        Path theirMark = Files.createFile(folder.resolve("format-4-level-1"));
        ClusterIdentity.open(folder).close();
        assertThat(theirMark).doesNotExist();

        byte[] hello = new Hello("", Hello.ANYBODY, Hello.ANYBODY).toBytes();
        hello[Integer.BYTES] = 4;
        assertThatThrownBy(() -> Hello.parse(hello)).hasMessageContaining("peer format 4");
    }

    @Test
    void anEntryOfADevelopmentBuildIsRead() {
        byte[] entry = new ByteWriter(32).int8(1).int64(7).int64(8).int64(9).toBytes();
        assertThat(EntryHeader.read(new ByteReader(entry))).isEqualTo(new EntryHeader(FormatLevel.FIRST, 7, 8, 9));
    }

    @Test
    void aDataFolderOfALaterLevel() throws IOException {
        int later = FormatLevel.newest() + 1;
        try (ClusterIdentity identity = ClusterIdentity.open(folder)) {
            identity.format().raiseTo(later);
            identity.format().raiseTo(FormatLevel.FIRST);
        }
        assertThatThrownBy(() -> ClusterIdentity.open(folder)).hasMessageContaining("is at format level " + later);
    }

    @Test
    void aBackup() throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("backup")))) {
            out.write(OF_FORMAT_2);
        }
        assertThatThrownBy(() -> Disk.load(folder.resolve("backup"), Backup.FORMAT))
                .hasMessageContaining("format 2");
    }

    @Test
    void aTokensFile() throws IOException {
        Path server = new KeyFolder(folder).create().addHost("127.0.0.1");
        Files.writeString(server.resolve("tokens"), "cleave tokens, format 2\n");
        assertThatThrownBy(() -> new Keys(server)).hasMessageContaining("format 1");
    }
}
