package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.audit.Evidence.Accepted;
import io.cleave.lab.audit.Evidence.Answer;
import io.cleave.lab.audit.Evidence.End;
import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.audit.Evidence.Got;
import io.cleave.lab.audit.Evidence.Look;
import io.cleave.lab.audit.Evidence.Routed;
import io.cleave.lab.audit.Evidence.Sent;
import io.cleave.lab.audit.Evidence.Start;
import io.cleave.lab.audit.Evidence.Value;
import io.cleave.server.admin.api.ClusterLoadView;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.api.FormatView;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each of the audit's rules can fail: a sound record passes, and each way of spoiling it is named. */
class RulesTest {
    private static final String TOPIC = "orders";
    private static final Duration RETENTION = Duration.ofNanos(1000);

    @Test
    void aListMustBeWholeAndTrue() {
        Evidence seen = new Evidence();
        Listers listers = new Listers(seen);
        listers.check("sound", ValueSource.COLD, Set.of("raced-0-0"));
        assertThat(seen.complaints).isEmpty();

        List<String> names = new ArrayList<>(ValueSource.COLD.subList(1, ValueSource.COLD.size()));
        names.addAll(List.of("cold-1", "raced-0-0", "(this list is incomplete)"));
        listers.check("spoiled", names, Set.of("raced-0-0"));

        assertThat(seen.complaints)
                .map(complaint -> complaint.substring(0, complaint.indexOf(':')))
                .containsExactly("listed twice", "not listed", "listed though deleted", "invented name");
    }

    @Test
    void aSoundRecordPasses() {
        assertThat(kindsAfter(evidence -> {})).isEmpty();
        assertThat(kindsAfter(evidence -> evidence.steps.add(new Start("late", TOPIC, 2, 5000))))
                .isEmpty();
    }

    @Test
    void wrongWritesAreFound() {
        finds("lost", evidence -> write(evidence, 2, Fate.ACKNOWLEDGED, 2));
        finds("lost", evidence -> write(evidence, 2, Fate.ACKNOWLEDGED, Evidence.NO_OFFSET));
        finds("replaced", evidence -> write(evidence, 2, Fate.ACKNOWLEDGED, 1));
        finds("duplicated", evidence -> readBack(evidence, 2, value(1)));
        finds("invented", evidence -> readBack(evidence, 2, new Value("1", 99)));
        finds("stored though refused", evidence -> readBack(evidence, 2, write(evidence, 2, Fate.NOT_STORED, -1)));
        finds("reordered", evidence -> readBack(evidence, 2, write(evidence, -1, Fate.UNKNOWN, -1)));
        finds("unanswered", evidence -> evidence.sent.add(new Sent("writer", 2, TOPIC, value(2), 20)));
        finds("revived", evidence -> evidence.deleted.add(TOPIC));
    }

    @Test
    void whatWasNeverReadBackIsNotCalledLost() {
        Consumer<Evidence> unread = evidence -> {
            write(evidence, 2, Fate.ACKNOWLEDGED, 2);
            evidence.ends.add(new End(TOPIC, 3, 30, 31));
        };
        assertThat(kindsAfter(unread)).containsOnly("lost", "end ahead");
        assertThat(kindsAfter(unread.andThen(evidence -> evidence.notReadBack.add(TOPIC))))
                .isEmpty();
        assertThat(kindsAfter(unread.andThen(evidence -> evidence.unfinished = "a split stayed open")))
                .isEmpty();
    }

    @Test
    void anUnfinishedAuditStillReportsWhatItSaw() {
        finds("replaced", evidence -> {
            write(evidence, 2, Fate.ACKNOWLEDGED, 1);
            evidence.unfinished = "a split stayed open";
        });
    }

    @Test
    void wrongReadsAreFound() {
        finds("gap or repeat", evidence -> evidence.steps.add(new Got("tail", TOPIC, 1, value(1))));
        finds("left behind", evidence -> evidence.followed.add(TOPIC));
        finds("sent back", evidence -> evidence.steps.add(new Start(Evidence.READ_BACK, TOPIC, 0, 50)));
        finds("expired early", evidence -> evidence.steps.add(new Start("late", TOPIC, 2, 1005)));
        finds("stale end", evidence -> evidence.ends.add(new End(TOPIC, 1, 16, 17)));
        finds("end ahead", evidence -> evidence.ends.add(new End(TOPIC, 3, 16, 17)));
    }

    @Test
    void wrongTablesAreFound() {
        finds("went back", evidence -> look(evidence, "one", 4, Phase.DONE, Long.MAX_VALUE, 0));
        finds("seeded again", evidence -> look(evidence, "two", 6, Phase.DONE, Long.MAX_VALUE, 0));
        finds("split undone", evidence -> look(evidence, "one", 6, Phase.ABORTED, Long.MAX_VALUE, 0));
        finds("split stuck", evidence -> look(evidence, "one", 6, Phase.CUTOVER, Long.MAX_VALUE, 40_000));
        finds("hole or overlap", evidence -> look(evidence, "one", 6, Phase.DONE, 0, 0));
        finds("split undone", evidence -> evidence.abortsGranted.add(1L));
        finds("split forgotten", evidence -> {
            look(evidence, "one", 6, Long.MAX_VALUE, List.of(split(1, Phase.DONE, 0), split(2, Phase.INTENT, 0)));
            look(evidence, "one", 7, Long.MAX_VALUE, List.of(split(1, Phase.DONE, 0), split(3, Phase.INTENT, 0)));
        });
        finds("not the owner", evidence -> evidence.accepted.add(new Accepted(TOPIC, 4, 10, 15)));
        finds("forked history", evidence -> evidence.commits.add(new CommitView(5, 5, 2, 0, "other", "", 1)));
        finds("went back", evidence -> evidence.commits.add(new CommitView(6, 5, 1, 0, "deposed", "", 1)));
        finds("two rings", evidence -> evidence.rings.add(new Routed("other", ringOwnedBy(4))));
    }

    private static void finds(String kind, Consumer<Evidence> spoil) {
        assertThat(kindsAfter(spoil)).contains(kind);
    }

    private static List<String> kindsAfter(Consumer<Evidence> spoil) {
        Evidence evidence = new Evidence();
        for (int turn = 0; turn < 2; turn++) {
            readBack(evidence, turn, write(evidence, turn, Fate.ACKNOWLEDGED, turn));
            look(evidence, "one", 5, Phase.CUTOVER, Long.MAX_VALUE, 0);
        }
        evidence.ends.add(new End(TOPIC, 1, 14, 17));
        evidence.accepted.add(new Accepted(TOPIC, 3, 10, 15));
        evidence.commits.add(new CommitView(5, 5, 2, 0, "operator", "", 1));
        evidence.rings.add(new Routed("writer", ringOwnedBy(3)));
        spoil.accept(evidence);
        return Stream.concat(RecordRules.check(evidence, RETENTION).stream(), TableRules.check(evidence).stream())
                .map(finding -> finding.substring(0, finding.indexOf(':')))
                .toList();
    }

    /** Sent at ten times its turn, and answered five later. */
    private static Value write(Evidence evidence, long turn, Fate fate, long offset) {
        Sent sent = new Sent("writer", turn, TOPIC, value(turn), 10 * turn);
        evidence.sent.add(sent);
        evidence.answers.add(new Answer(sent, fate, offset, sent.at() + 5));
        return sent.value();
    }

    private static void readBack(Evidence evidence, long offset, Value value) {
        evidence.steps.add(new Got(Evidence.READ_BACK, TOPIC, offset, value));
    }

    private static Value value(long turn) {
        return new Value(Long.toString(turn), turn);
    }

    private static Ring ringOwnedBy(int node) {
        return Ring.UNKNOWN.apply(new RingUpdate(0, 5, List.of(new Route(HashRange.ALL, node, 5)), List.of()));
    }

    /** One partition, which node 3 serves, and one split. Looks are a hundred apart. */
    private static void look(Evidence evidence, String cluster, long version, Phase phase, long last, long stalledMs) {
        look(evidence, cluster, version, last, List.of(split(1, phase, stalledMs)));
    }

    private static void look(Evidence evidence, String cluster, long version, long last, List<SplitView> splits) {
        long at = 100L * evidence.looks.size();
        String first = HashRange.format(Long.MIN_VALUE);
        evidence.looks.add(new Look(
                at,
                at + 1,
                new StatusView(
                        cluster,
                        true,
                        true,
                        List.of(),
                        "",
                        "",
                        2,
                        version,
                        version,
                        1,
                        1,
                        0,
                        ClusterLoadView.NONE,
                        0,
                        new FormatView(1, 1, List.of()),
                        List.of(),
                        false),
                List.of(new PartitionView(
                        1,
                        first,
                        HashRange.format(last),
                        3,
                        5,
                        PartitionView.State.SERVING,
                        1,
                        0,
                        0,
                        LoadView.NONE,
                        "",
                        0)),
                splits));
    }

    private static SplitView split(long id, Phase phase, long stalledMs) {
        return new SplitView(
                id,
                Split.Kind.SPLIT,
                phase,
                1,
                3,
                List.of(),
                1,
                0,
                false,
                "",
                "",
                stalledMs,
                1,
                2,
                0,
                0,
                "",
                List.of(),
                List.of());
    }
}
