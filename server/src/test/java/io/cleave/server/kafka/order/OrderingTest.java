package io.cleave.server.kafka.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.Ordering;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new request must be given an {@link Ordering}, and one that changes anything a row in the documents. */
class OrderingTest {

    @ParameterizedTest
    @EnumSource
    void onlyRequestsThatAskSomethingAreUnordered(Api api) {
        if (api.ordering() == Ordering.CHANGES_NOTHING) {

            assertThat(api.name())
                    .matches("(DESCRIBE|LIST|FIND)_.*|(OFFSET_)?FETCH|API_VERSIONS|SASL_.*|CONSUMER_GROUP_DESCRIBE");
        }
    }

    @ParameterizedTest
    @EnumSource
    void theDocumentsSayWhatOrdersEachChange(Api api) throws Exception {
        List<String> rows = Files.readAllLines(Path.of("../docs/internals/late-requests.md"));
        if (api.ordering() != Ordering.CHANGES_NOTHING) {
            assertThat(rows)
                    .anyMatch(row -> row.startsWith("| `" + api.ordering() + "` |")
                            && List.of(row.split(" \\| ", -1)[1].split(", ", -1))
                                    .contains(api.key().name));
        }
    }
}
