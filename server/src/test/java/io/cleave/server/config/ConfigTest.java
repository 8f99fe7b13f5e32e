package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.security.Tokens;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster.partitions=0",
                "cluster.partitions=16385",
                "node.timeout=0s",
                "coordinator.lease=5us",
                "split.deadline=0s"
            })
    void aSettingThatCannotWorkIsRefusedWhenItIsRead(String line, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cleave.properties"), line);
        assertThatThrownBy(() -> Config.read(file)).hasMessageStartingWith(line.replace("=", " can't be '"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a  # added in May", "a\t; old", "#a", "\"a\"", "'a'", "a\u00a0", "\u200ba"})
    void aSlipDoesNotNameAnotherZoneOrFolder(String value, @TempDir Path folder) throws IOException {
        for (String key : List.of("node.zone", "node.machine", "data.dir", "store.root")) {
            Path file = Files.writeString(folder.resolve("cleave.properties"), key + "=" + value);

            assertThatThrownBy(() -> Config.read(file)).hasMessageStartingWith(key + " can't be '");
        }
    }

    @Test
    void aFileIsReadAsEditorsSaveItOrTheCauseIsNamed(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cleave.properties"), "\uFEFF# Jörg's\r\nnode.zone=a \r\n");
        assertThat(Config.read(file).given()).isEqualTo(Map.of(Setting.NODE_ZONE, "a"));

        Files.writeString(file, "# Jörg's", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> Config.read(file)).hasMessageContaining("save it as UTF-8");
        Files.writeString(file, "-----BEGIN PRIVATE KEY-----\nsecret\n");
        assertThatThrownBy(() -> Config.read(file)).hasMessageEndingWith("and no configuration");
    }

    @Test
    void theMostPartitionsAreThoseThatTheManualNames() {
        assertThat(new Config(Map.of("cluster.partitions", "16384")).initialPartitions())
                .isEqualTo(16_384);
        assertThat(Setting.PARTITIONS.meaning()).contains("16384");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "node.id="})
    void aTokenInTheFileIsNotQuoted(String before, @TempDir Path folder) throws IOException {
        String secret = Tokens.newSecret();
        Path file = Files.writeString(folder.resolve("operator.token"), before + secret);
        assertThatThrownBy(() -> Config.read(file)).hasMessageNotContaining(secret);
    }
}
