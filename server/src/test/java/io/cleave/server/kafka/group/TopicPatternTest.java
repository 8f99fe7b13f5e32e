package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicPatternTest {
    @ParameterizedTest
    @CsvSource({
        "shipment\\.c42\\..*, shipment.c42.",
        "(^shipment\\.c42\\..*), shipment.c42.",
        "shipment\\.\\d+, shipment.",
        "shipment\\.(eu|us)\\..*, shipment.",
        "orders?, order",
        "(^a.*)|(^b.*), ''",
        "(?i)orders, ''",
        "id-[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}, id-"
    })
    void onlyTopicsWithItsPrefixAreListed(String pattern, String prefix) {
        assertThat(TopicPattern.of(pattern).prefix()).isEqualTo(prefix);
    }

    @Test
    void everyMatchHasThePrefix() {
        Random random = new Random(1);
        List<String> parts = List.of(
                "a", "a", "b", "b", "\\.", ".", "?", "*", "+", "{0}", "{0,1}", "(", ")", "|", "^", "(?i)", "\\Q\\E",
                "\\d", "[(]", "[)]", "\\(", "\\)");
        List<String> names = List.of("a", "b", "A", "aa", "ab", "ba", "bb", "a.", ".a", "a1", "1", "aab", "a.b", "aB");
        for (int i = 0; i < 100_000; i++) {
            String text = Stream.generate(() -> parts.get(random.nextInt(parts.size())))
                    .limit(random.nextInt(1, 7))
                    .collect(Collectors.joining());
            try {
                TopicPattern pattern = TopicPattern.of(text);
                assertThat(names.stream().filter(pattern.compiled()::matches))
                        .as(text)
                        .allMatch(name -> name.startsWith(pattern.prefix()));
            } catch (PatternSyntaxException malformed) {
                // Many random ones are.
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "((a{1000}){1000}){1000}",
                "(a{1,1000}){1000,}",
                "a{1000}(?i){1000}",
                "a{1000}\\Q\\E{1000}",
                "orders("
            })
    void oneThatIsMalformedOrWouldFillTheHeapIsRefused(String pattern) {
        assertThatExceptionOfType(PatternSyntaxException.class).isThrownBy(() -> TopicPattern.of(pattern));
    }
}
