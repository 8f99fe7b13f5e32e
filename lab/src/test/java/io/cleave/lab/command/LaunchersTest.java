package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Release;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs copies of the two scripts, with a {@code java} that prints its environment. */
class LaunchersTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"cleave", "release/cleave"})
    void theSystemsErrorsStayInEnglishAndTheCharacterSetStays(String script) throws Exception {
        Path launcher = write(script, Files.readString(Path.of("..", script)));
        write("release/conf/jvm.options", Files.readString(Path.of("../release/conf/jvm.options")));
        write("lib/class-path", "");
        write("bin/java", "#!/bin/sh\nenv\n");
        write("lab/target/cleave-lab-" + Release.VERSION + ".jar", "");
        ProcessBuilder builder = new ProcessBuilder(launcher.toString(), "server").redirectErrorStream(true);
        builder.environment().putAll(Map.of("JAVA_HOME", folder.toString(), "LC_ALL", "C.UTF-8", "LANGUAGE", "de"));

        String environment = new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(environment.lines().filter(line -> line.matches("(LC_ALL|LC_CTYPE|LC_MESSAGES|LANGUAGE)=.*")))
                .containsExactlyInAnyOrder("LC_MESSAGES=C", "LC_CTYPE=C.UTF-8");
    }

    @ParameterizedTest
    @CsvSource({
        "1, server, '', true",
        "1, server, -Dx=y, true",
        "2, server, '', false",
        "1, gateway, '', false",
        "1, server, -Xmx600m, false",
        "1, server, -XX:+UseZGC, false"
    })
    void aServerWithOneCoreGetsTheOptionsForThatUnlessItHasChosenOthers(
            int cores, String command, String own, boolean expected) throws Exception {
        Path launcher = write("bin/cleave", Files.readString(Path.of("../release/cleave")));
        write("conf/one-core.options", "");
        write("lib/class-path", "");
        write("bin/java", "#!/bin/sh\necho \"$@\"\n");
        write("bin/nproc", "#!/bin/sh\necho " + cores + "\n");
        ProcessBuilder builder = new ProcessBuilder(launcher.toString(), command).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME",
                        folder.toString(),
                        "CLEAVE_JAVA_OPTS",
                        own,
                        "PATH",
                        folder.resolve("bin") + ":" + System.getenv("PATH")));

        String options = new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(options).contains("conf/jvm.options");
        assertThat(options.contains("conf/one-core.options")).isEqualTo(expected);
    }

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        assertThat(Files.writeString(file, text).toFile().setExecutable(true)).isTrue();
        return file;
    }
}
