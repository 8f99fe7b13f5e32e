package io.cleave.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProducedValuesTest {
    @Test
    void anArgumentIsNeverTakenForAFile(@TempDir Path folder) throws IOException {
        String value = "@" + Files.writeString(folder.resolve("alice"), "some other words");

        assertThat(Cleave.commandLine()
                        .parseArgs("topic", "produce", "t", value, "@@bob")
                        .expandedArgs())
                .endsWith(value, "@@bob");
    }

    @Test
    void anArgumentThatTheLocaleHasDamagedIsRefused() {
        String damaged = new String("Zürich".getBytes(StandardCharsets.UTF_8), StandardCharsets.US_ASCII);

        StringWriter said = new StringWriter();

        int code = Cleave.commandLine()
                .setErr(new PrintWriter(said, true))
                .execute("topic", "produce", "t", damaged, "--timeout", "1s");

        assertThat(said.toString()).contains("locale");
        assertThat(code).isEqualTo(2);
    }

    @Test
    void onlyALineFeedEndsAValue() {
        byte[] input = "a\rb\n\nc\r\nd".getBytes(StandardCharsets.US_ASCII);

        assertThat(new InputLines(new ByteArrayInputStream(input)))
                .toIterable()
                .containsExactly("a\rb", "", "c\r", "d");
    }
}
