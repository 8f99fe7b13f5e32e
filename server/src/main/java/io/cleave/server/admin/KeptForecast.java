package io.cleave.server.admin;

import io.cleave.core.Units;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;

/** Says what a change of the retention would do to compacted and long-lived topics. */
final class KeptForecast {
    private KeptForecast() {}

    /** Nothing if the change deletes nothing, or the cluster has no such topics. */
    static List<String> describe(Table table, Retention wanted) {
        if (!table.rounds().gated() || !wanted.needsConfirmingIn(table)) {
            return List.of();
        }
        Retention current = table.retention();
        String age = Units.duration(wanted.age());
        List<String> sentences = new ArrayList<>();
        if (wanted.sparesFewerThan(current)) {
            sentences.add(
                    ("Topics that aren't compacted, and whose own retention.ms is longer than %s but not than %s, would no"
                                    + " longer be spared by the size limit of %s. They could lose all their records, however young.")
                            .formatted(Units.duration(current.age()), age, Units.bytes(wanted.maxBytes())));
        }
        if (wanted.limitsSizeMoreThan(current)
                && current.keepsEveryTopic(table.rounds().earlyAgeMs())) {
            sentences.add("The size limit deletes no record that has been packed already. A shorter age does.");
        }
        if (wanted.ageMs() < current.ageMs()) {
            sentences.add(
                    ("Topics with cleanup.policy=compact,delete and no retention.ms of their own would lose every key"
                                    + " that hasn't been written for %s.")
                            .formatted(age));
        }
        sentences.add(
                "Topics whose cleanup.policy is only compact, and those whose own retention.ms is longer than %s, would lose nothing."
                        .formatted(age));
        return sentences;
    }
}
