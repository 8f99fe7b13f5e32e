package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Generates docs/reference/settings.md from the code, and fails if the checked-in page differs. */
class SettingsReferenceTest {
    private static final Path PAGE = Path.of("../docs/reference/settings.md");
    private static final String INTRODUCTION = """
            # Server settings

            <!-- Generated from Setting.java. Run formats/regenerate after changing that. -->

            A server reads these keys from a properties file and [its environment](../operating/kubernetes.md#settings) when it starts. An unknown key or an ill-formed value stops the start.
            The release's `conf/cleave.properties` is a commented example, and [Deploying](../operating/deploying.md) shows how to use it.
            [Topics have settings of their own](topic-settings.md).

            A duration is a number and a unit, such as `250ms`, `8s`, `2m`, `4h` or `7d`. A flag is `true` or `false`. A key with no default
            must be set if the process's roles or log engine use it.

            | key | type | default | meaning |
            | --- | --- | --- | --- |
            """;

    @Test
    void thePageListsEverySetting() throws IOException {
        StringBuilder page = new StringBuilder(INTRODUCTION);
        Stream.of(Setting.values())
                .sorted(Comparator.comparing(Setting::key))
                .forEach(setting -> page.append("| `%s` | %s | %s | %s |\n"
                        .formatted(
                                setting.key(),
                                setting.kind().name().toLowerCase(Locale.ROOT),
                                defaultOf(setting),
                                setting.meaning())));
        if (Examples.isRegenerating()) {
            Files.writeString(PAGE, page);
        }

        assertThat(PAGE).as("run formats/regenerate").hasContent(page.toString());
    }

    private static String defaultOf(Setting setting) {
        String fallback = setting.fallback();
        if (fallback == null) {
            return "none";
        }
        return fallback.isEmpty() ? "empty" : "`" + fallback + "`";
    }
}
