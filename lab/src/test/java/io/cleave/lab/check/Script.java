package io.cleave.lab.check;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.Entry.Reader;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.Observations;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SeenCommit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A run written by hand. It starts with nodes 1, 2 and 3, one partition that node 1 owns, and one hot topic in the
 * lower half of the ring. Times are in milliseconds from the clock's start.
 */
public final class Script {
    public static final Incarnation ONE = new Incarnation(1, 2);
    public static final Incarnation TWO = new Incarnation(2, 2);
    public static final Incarnation THREE = new Incarnation(3, 2);
    static final HashRange LOWER = new HashRange(Long.MIN_VALUE, -1);
    static final HashRange UPPER = new HashRange(0, Long.MAX_VALUE);
    static final Address NOWHERE = new Address("nowhere", 1);

    private static final long START_MS = 1_000_000;
    private static final int SECONDS = 100;

    public final List<RunRecord.Happening> events = new ArrayList<>();
    public final List<RunRecord.SplitCommand> commands = new ArrayList<>();
    public final List<RunRecord.NodeRing> nodeRings = new ArrayList<>();
    public Observations observations = Observations.NONE;
    final List<SeenCommit> commits = new ArrayList<>();
    final List<Commit> commitsAtEnd = new ArrayList<>();
    long ringVersion;
    long fence = 1;

    private final Path folder;
    private HistoryWriter history;
    private int topic;

    public Script(Path folder) {
        this.folder = folder;
        history = new HistoryWriter(folder, 0);
        topic(0, -5, true);
        commit(-30, new Change.Seed("first", 1), new Change.Lead(new Leader(1, "a", NOWHERE, NOWHERE)));
        commit(-20, member(ONE, true), member(TWO, true), member(THREE, true));
        ringVersion++;
        commit(-10, put(HashRange.ALL, ONE, 1));
    }

    public static long at(long millis) {
        return (START_MS + millis) * 1000;
    }

    /** What follows is about this topic. */
    public Script topic(int number, long hash, boolean hot) {
        topic = number;
        return add(new Entry.Named(number, "topic-" + number, hash, hot));
    }

    public Script add(Entry entry) {
        history.add(entry);
        return this;
    }

    public Script send(long number, int writer, long millis) {
        return add(new Entry.Sent(topic, number, writer, 100, at(millis), at(millis)));
    }

    Script attempt(long number, int node, Fate fate, long sent, long answered) {
        return add(new Entry.Attempted(topic, number, node, -1, fate, at(sent), at(answered)));
    }

    Script answer(long number, Fate fate, long offset, long millis) {
        return add(new Entry.Answered(topic, number, fate, offset, at(millis)));
    }

    Script acknowledge(long number, int node, long offset, long sent, long answered) {
        return attempt(number, node, Fate.STORED, sent, answered).answer(number, Fate.STORED, offset, answered);
    }

    /** An append that goes well at its first attempt, and gets its number as its offset. */
    public Script append(long number, int node, long sent, long answered) {
        return send(number, 0, sent).acknowledge(number, node, number, sent, answered);
    }

    public Script read(Reader reader, long offset, long number, long millis) {
        return add(new Entry.Read(topic, reader, offset, number, true, at(millis)));
    }

    public Script readBack(long... numbers) {
        for (int offset = 0; offset < numbers.length; offset++) {
            read(Reader.READ_BACK, offset, numbers[offset], SECONDS * 1000);
        }
        return this;
    }

    /** Stamped at {@code millis}, and seen 2 ms later. */
    Script commit(long millis, Change... changes) {
        return commit(millis, "a test", changes);
    }

    public Script evict(long millis, Incarnation incarnation) {
        return commit(millis, "evicted " + incarnation, member(incarnation, false));
    }

    public Script rejoin(long millis, int node) {
        return commit(millis, member(new Incarnation(node, commits.size() + 1), true));
    }

    public Script intervene(long millis, String why) {
        return commit(millis, Policy.NAME, why, List.of());
    }

    private Script commit(long millis, String why, Change... changes) {
        return commit(millis, "a", why, List.of(changes));
    }

    private Script commit(long millis, String who, String why, List<Change> changes) {
        Commit commit =
                new Commit(commits.size() + 1, ringVersion, fence, millis, START_MS + millis, who, why, changes);
        commits.add(new SeenCommit(commit, at(millis + 2)));
        return this;
    }

    /** The lower half is to move to node 2. */
    public Script intent(long millis) {
        return commit(millis, split(Phase.INTENT, 0));
    }

    /** Progress, or a new destination. */
    public Script copied(long millis, Incarnation destination, long topics) {
        return commit(millis, split(Phase.INTENT, destination, topics));
    }

    public Script cutover(long millis) {
        ringVersion++;
        return commit(
                millis, split(Phase.CUTOVER, 10), put(LOWER, TWO, ringVersion, new Tenure(ONE, 1)), put(UPPER, ONE, 1));
    }

    public Script done(long millis) {
        return commit(millis, split(Phase.DONE, 10), put(LOWER, TWO, ringVersion));
    }

    /** A change that Cleave began by itself, of the upper half. Only its record is written. */
    public Script unasked(long millis, long id, Phase phase, int ways, long pauseMs) {
        List<Child> children = LongStream.range(0, ways)
                .mapToObj(way -> new Child(10 * id + way, UPPER, THREE, Incarnation.NONE, 10, 10, 1))
                .toList();
        Split.Terms terms = new Split.Terms(0, false, -1, Policy.NAME, "");
        Split.Timeline timeline = new Split.Timeline(0, 0, 0, 1000 * pauseMs, "");
        return commit(
                millis,
                "its appends queue",
                new Change.PutSplit(new Split(id, 0, ONE, phase, children, terms, 0, timeline)));
    }

    static Change split(Phase phase, long copied) {
        return split(phase, TWO, copied);
    }

    private static Change split(Phase phase, Incarnation destination, long copied) {
        List<Child> children = List.of(
                new Child(2, LOWER, destination, Incarnation.NONE, 10, copied, 1),
                new Child(3, UPPER, Incarnation.NONE, Incarnation.NONE, 10, 0, 1));
        return new Change.PutSplit(new Split(
                1,
                0,
                ONE,
                phase,
                children,
                new Split.Terms(0, false, -1, "", ""),
                0,
                new Split.Timeline(0, 0, 0, 0, "")));
    }

    static Change put(HashRange range, Incarnation owner, long epoch, Tenure... lineage) {
        return new Change.PutPartition(new Partition(range.first(), range, owner, epoch, List.of(lineage)));
    }

    static Change member(Incarnation incarnation, boolean live) {
        NodeInfo info = new NodeInfo(incarnation.node(), "m", NOWHERE, NOWHERE, NOWHERE);
        return new Change.PutMember(new Member(info, 0, incarnation, live, false));
    }

    /** As if the load's machine lost power here, and was started again. */
    Script losePower() throws IOException {
        history.close();
        Files.delete(folder.resolve("life-0/complete"));
        history = new HistoryWriter(folder, 0);
        return topic(0, -5, true);
    }

    public RunRecord run() {
        return new RunRecord(
                at(0),
                at(SECONDS * 1000),
                events,
                commands,
                commits,
                commitsAtEnd,
                nodeRings,
                List.of(),
                0,
                0,
                observations);
    }

    public Findings findings() {
        history.close();
        return Checker.check(folder, run());
    }

    List<Violation> violations() {
        return Checker.verdict(run(), List.of(findings()), Duration.ZERO).stream()
                .map(Violations.OfKind::kind)
                .toList();
    }
}
