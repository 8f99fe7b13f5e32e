package io.cleave.cli.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.format.Formats;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.store.MemberRecord;
import io.cleave.server.store.StoreFormats;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each step of {@code cleave fork} renames one draft into place. A folder in the draft's place stops the command there. */
class InterruptedForkTest {
    private static final String MEMBER = "store/data/version-2/member";

    @ParameterizedTest
    @ValueSource(strings = {"bookie/cluster-id", "forking", "cluster-id", MEMBER})
    void itCanBeRunAgainAfterAnyStep(String step, @TempDir Path folder) throws IOException {
        Path data = copyOfAServer(folder.resolve("data"));
        Path config = Files.writeString(
                folder.resolve("cleave.properties"),
                "roles=store,node\nnode.id=0\nstore.id=1\nstore.members=127.0.0.9:2181\ndata.dir=" + data + "\n");
        Path draft = Files.createDirectory(data.resolve(step + ".new"));
        Path content = Files.createFile(draft.resolve("content"));
        assertThat(fork(config)).isNotZero();
        Files.delete(content);
        Files.delete(draft);
        Files.writeString(draft, "half of a draft, which is longer than the whole of the next one will be");

        for (int run = 0; run < 2; run++) {
            assertThat(fork(config)).isZero();
            assertThat(data.resolve("bookie/cluster-id")).hasContent("staging");
            assertThat(data.resolve("cluster-id")).hasContent("staging");
            assertThat(data.resolve("forking")).exists();
            MemberRecord member = Disk.load(data.resolve(MEMBER), StoreFormats.MEMBER_RECORD);
            assertThat(member.storeId()).isNotEqualTo("original");
            assertThat(member.members()).containsExactly(new Address("127.0.0.9", 2181));
        }
    }

    @Test
    void theRememberedSettingsGoToTheNewCluster(@TempDir Path folder) throws IOException {
        Path data = copyOfAServer(folder.resolve("data"));
        Path config = Files.writeString(
                folder.resolve("cleave.properties"),
                "roles=store,node\nnode.id=0\nstore.id=1\nstore.members=127.0.0.9:2181\ndata.dir=" + data + "\n");
        Path settings = data.resolve("last-settings");
        List<Token> tokens =
                List.of(Token.fromFile("leaked", Right.CLIENT, "a".repeat(64)).asRevoked());
        Disk.save(settings, Formats.SNAPSHOT, Table.UNSEEDED.snapshot().withTokens(tokens));

        assertThat(fork(config)).isZero();

        Snapshot remembered = Disk.load(settings, Formats.SNAPSHOT);
        assertThat(remembered.clusterId()).isEqualTo("staging");
        assertThat(remembered.tokens()).isEqualTo(tokens);
    }

    private static Path copyOfAServer(Path data) throws IOException {
        try (ClusterIdentity identity = ClusterIdentity.open(data)) {
            identity.adopt("original");
        }
        Files.writeString(Files.createDirectories(data.resolve("bookie")).resolve("cluster-id"), "original\n");
        Path member = data.resolve(MEMBER);
        Files.writeString(Files.createDirectories(member.resolveSibling("")).resolve("currentEpoch"), "1");
        Disk.save(
                member,
                StoreFormats.MEMBER_RECORD,
                new MemberRecord("original", 1, List.of(new Address("127.0.0.8", 2181))));
        return data;
    }

    private static int fork(Path config) {
        PrintWriter silent = new PrintWriter(Writer.nullWriter());
        return Cleave.commandLine()
                .setOut(silent)
                .setErr(silent)
                .execute("fork", "--config", config.toString(), "--cluster-id", "staging");
    }
}
