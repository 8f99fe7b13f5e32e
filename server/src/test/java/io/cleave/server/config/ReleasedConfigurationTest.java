package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedConfigurationTest {
    private static final Path FILE = Path.of("../release/conf/cleave.properties");

    @Test
    void itsCommentsShowTheRealDefaults() throws IOException {
        assertThat(Config.read(FILE).roles()).hasSize(Role.values().length);
        List<String> defaults = Arrays.stream(Setting.values())
                .map(setting -> "#" + setting.key() + "=" + setting.fallback())
                .toList();
        assertThat(Files.readAllLines(FILE).stream().filter(line -> line.matches("#\\S+=.*")))
                .isSubsetOf(defaults);
    }
}
