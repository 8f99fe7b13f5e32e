package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.audit.FeedRules.Append;
import io.cleave.lab.audit.FeedRules.Copy;
import io.cleave.lab.audit.FeedRules.Entry;
import io.cleave.lab.audit.FeedRules.Notice;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FeedRulesTest {
    private static final List<Append> DUE = List.of(new Append("a", 5, 100, 1000), new Append("a", 6, 101, 2000));
    private static final Copy FIRST = new Copy("a", 5, 100);
    private static final Copy SECOND = new Copy("a", 6, 101);

    @Test
    void whatCameBeforeARestoreIsPassedOver() {
        assertThat(breaches(new Copy("a", 6, 99), new Notice("a", 0, 9, 999), FIRST, SECOND))
                .isEmpty();
    }

    @Test
    void eachRecordMustBeThereOnceAndInOrder() {
        assertThat(breaches(FIRST)).containsExactly("missing from the feed");
        assertThat(breaches(SECOND)).containsExactly("skipped by the feed");
        assertThat(breaches(FIRST, SECOND, SECOND)).containsExactly("repeated or misplaced in the feed");
        assertThat(breaches(FIRST, new Copy("a", 6, 102))).containsExactly("repeated or misplaced in the feed");
    }

    @Test
    void aNoticeStandsOnlyForOldRecordsThatItNames() {
        assertThat(breaches(new Notice("a", 5, 5, 11_000), SECOND)).isEmpty();
        assertThat(breaches(new Notice("a", 5, 6, 11_000))).containsExactly("given up early");
        assertThat(breaches(new Notice("a", 6, 6, 12_000))).containsExactly("skipped by the feed");
    }

    private static List<String> breaches(Entry... feed) {
        return FeedRules.check(DUE, List.of(feed), Duration.ofSeconds(10)).stream()
                .map(finding -> finding.substring(0, finding.indexOf(':')))
                .toList();
    }
}
