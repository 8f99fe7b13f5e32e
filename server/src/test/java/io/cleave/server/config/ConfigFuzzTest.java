package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.cleave.server.log.Retention;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/** Every mistake in a configuration file is told as one, whichever setting is asked for first. */
class ConfigFuzzTest {
    static Stream<byte[]> seeds() {
        String defaults = Arrays.stream(Setting.values())
                .filter(setting -> setting.fallback() != null)
                .map(setting -> setting.key() + "=" + setting.fallback())
                .collect(Collectors.joining("\n"));
        return Stream.of(
                        defaults,
                        "roles=node,store\nnode.id=1\ndata.dir=/var/cleave\nstore.members=a:1,b:2\nretention=1.5h")
                .map(text -> text.getBytes(StandardCharsets.UTF_8));
    }

    @MethodSource("seeds")
    @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
    @FuzzTest
    void fuzz(byte[] input) {
        check(input);
    }

    @Test
    void theSeedsAndAllThatWasEverFoundPass() throws IOException {
        seeds().forEach(this::check);
        Files.readAllLines(Path.of("src/test/fuzz/Config.txt")).stream()
                .map(Base64.getDecoder()::decode)
                .forEach(this::check);
    }

    private void check(byte[] file) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(new String(file, StandardCharsets.UTF_8)));
        } catch (IOException | IllegalArgumentException toldByConfigRead) {
            return;
        }
        orRefused(() -> {
            Config config = new Config(properties.stringPropertyNames().stream()
                    .collect(Collectors.toMap(key -> key, properties::getProperty)));
            orRefused(config::roles);
            orRefused(config::dataDir);
            orRefused(config::nodeInfo);
            orRefused(() -> config.addresses(Setting.PEERS));
            orRefused(() -> config.addresses(Setting.STORE_MEMBERS));
            orRefused(() -> assertThat(Retention.of(config).grain()).isPositive());
            orRefused(() -> InetSocketAddress.createUnresolved(
                    "host", config.address(Setting.KAFKA_PORT).port()));
        });
    }

    private static void orRefused(Runnable step) {
        try {
            step.run();
        } catch (ConfigException refused) {
            assertThat(refused.getMessage()).isNotBlank();
        }
    }
}
