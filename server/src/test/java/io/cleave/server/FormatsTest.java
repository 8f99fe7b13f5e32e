package io.cleave.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.Codec;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Snapshot;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.cleave.server.store.Backup;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a later version might leave behind is refused in words that name the format. PeersTest covers the hello. */
class FormatsTest {
    private static final byte[] OF_FORMAT_2 = {2, 0, 0, 0};

    @TempDir
    Path folder;

    @Test
    void recordsInTheStoreAndOnTheWire() {
        for (Class<?> type : List.of(Commit.class, Snapshot.class, Message.class, RingUpdate.class)) {
            assertThatThrownBy(() -> Codec.decode(type, OF_FORMAT_2)).hasMessageContaining("format 2");
        }
    }

    @Test
    void aLogEntry() {
        assertThatThrownBy(() -> EntryHeader.read(new ByteReader(OF_FORMAT_2))).hasMessageContaining("format 2");
    }

    @Test
    void aDataFolder() throws IOException {
        ClusterIdentity.open(folder).close();
        Files.move(folder.resolve("format-3"), folder.resolve("format-4"));
        assertThatThrownBy(() -> ClusterIdentity.open(folder)).hasMessageContaining("format-4");
    }

    @Test
    void aBackup() throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("backup")))) {
            out.write(OF_FORMAT_2);
        }
        assertThatThrownBy(() -> Disk.load(folder.resolve("backup"), Backup.class))
                .hasMessageContaining("format 2");
    }

    @Test
    void aTokensFile() throws IOException {
        Path server = new KeyFolder(folder).create().addHost("127.0.0.1");
        Files.writeString(server.resolve("tokens"), "cleave tokens, format 2\n");
        assertThatThrownBy(() -> new Keys(server)).hasMessageContaining("format 1");
    }
}
