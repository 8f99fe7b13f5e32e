package io.cleave.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.security.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CleaveTest {
    @Test
    void aTokenInTheWrongPlaceIsNotRepeated(@TempDir Path folder) throws IOException {
        String secret = Tokens.newSecret();
        String file = Files.writeString(folder.resolve("token"), secret).toString();

        assertThat(complaint("status", "--token", secret)).contains("--token").doesNotContain(secret);
        assertThat(complaint("status", "--timeout", secret)).doesNotContain(secret);
        assertThat(complaint("status", "--ca", secret, "--token-file", file))
                .contains("certificate")
                .doesNotContain(secret);
    }

    @Test
    void aUrlIsNoAddress() {
        assertThat(complaint("status", "--admin", "https://127.0.0.1:9640")).contains("is not HOST:PORT");
    }

    private static String complaint(String... arguments) {
        StringWriter said = new StringWriter();
        assertThat(Cleave.commandLine().setErr(new PrintWriter(said)).execute(arguments))
                .isEqualTo(CommandLine.ExitCode.USAGE);
        return said.toString();
    }
}
