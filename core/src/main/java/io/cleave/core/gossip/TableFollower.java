package io.cleave.core.gossip;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one process's copy of the table up with the committed one, and helps its neighbours to do the same.
 *
 * <p>Everything that it is given has been committed, so it may believe whoever is furthest ahead. News is passed on at
 * once as a rumour. Lost rumours are made up for by telling one neighbour a second which version this process has.
 * Used by one thread, which reads {@link #table()} after each call.
 */
public final class TableFollower {
    public static final Duration TICK = Duration.ofMillis(100);

    /** A burst of commits, as when a cluster starts, travels in few rumours. */
    private static final long RUMOUR_GAP_NANOS = 50_000_000;

    /** Every process passes news on, so beyond a few rumours in a row a large cluster slows down: 400 nodes, to 800 ms. */
    private static final long LASTING_GAP_NANOS_PER_MEMBER = 2_000_000;

    private static final int PROMPT_RUMOURS = 4;

    /** A long copy notes its progress several times a second, which changes no route, so that news can gather. */
    private static final long PROGRESS_GAP_NANOS = 2_000_000_000;

    private static final long PULL_GAP_NANOS = 200_000_000;
    private static final int PULLS_FOR_A_GAP = 25;
    private static final long REMINDER_GAP_NANOS = 1_000_000_000;

    /** Bigger news is only announced, so that each process fetches it once rather than hears it from every side. */
    private static final int MAX_RUMOUR_CHANGES = 64;

    /** A question that has been passed on so often is going round in circles, and its asker will ask again. */
    private static final int MAX_PASSES = 8;

    private static final int MAX_EARLY_QUESTIONS = 1024;

    private final Address self;
    private final Network network;
    private final Clock clock;
    private final RandomGenerator random;
    private final Predicate<String> isOurCluster;
    private final RecentCommits recent = new RecentCommits();
    private final LongAnswers longAnswers = new LongAnswers();
    private final Helpers helpers;
    private final HeldRumours held;

    /** Questions that were passed to this process before it had the news. They are kept until the next reminder. */
    private final List<Gossip.AskedBy> earlyQuestions = new ArrayList<>();

    private Table table = Table.UNSEEDED;
    /** The last rumour that this table couldn't be brought up to. */
    private HeldRumours.@Nullable Held gap;

    private @Nullable Overlay overlay;
    private int pullsLeft;
    private long spreadVersion;
    private long nextRumourNanos;
    private long restedAtNanos;
    private long nextPullNanos;
    private long nextReminderNanos;

    /**
     * @param delay the longest that a change may be held back on its way here by rumour
     * @param isOurCluster asked about a cluster's id before its first table is believed
     */
    public TableFollower(
            Address self,
            Network network,
            Clock clock,
            RandomGenerator random,
            Duration delay,
            Predicate<String> isOurCluster) {
        this.self = self;
        this.network = network;
        this.clock = clock;
        this.random = random;
        this.isOurCluster = isOurCluster;
        held = new HeldRumours(clock, (long)
                (random.nextDouble() * Math.max(0, delay.minus(TICK).toNanos())));
        helpers = new Helpers(clock.nanos());
        nextRumourNanos = clock.nanos();
        restedAtNanos = clock.nanos();
        nextPullNanos = clock.nanos();
        nextReminderNanos = clock.nanos() + random.nextLong(REMINDER_GAP_NANOS);
    }

    public Table table() {
        return table;
    }

    /** A commit that this process's own coordinator made. */
    public void committed(Table after, Commit commit) {
        if (advanceTo(after)) {
            recent.add(commit, rowsIn(table));
            spread();
        }
    }

    /** A table from the store or a peer. */
    public void learn(Table whole) {
        if (advanceTo(whole)) {
            recent.clear();
            spread();
        }
    }

    /** Consecutive commits from the store or a peer. Those that don't continue this table are passed over. */
    public void learn(List<Commit> commits) {
        apply(commits);
        spread();
    }

    public void receive(Address from, Gossip message) {
        if (message instanceof Gossip.Behind behind) {
            answer(from, behind.version(), 0);
        } else if (message instanceof Gossip.AskedBy asked) {
            if (earlyQuestions.size() < MAX_EARLY_QUESTIONS) {
                earlyQuestions.add(asked);
            }
        } else if (message instanceof Gossip.Commits commits) {
            learn(commits.commits());
        } else if (message instanceof Gossip.WholeTable whole) {
            if (whole.snapshot().version() > table.version()) {
                learn(new Table(whole.snapshot()));
            }
        } else if (message instanceof Gossip.Rumour rumour && rumour.version() > table.version()) {
            held.add(from, rumour);
            heedRumours();
        }
        answerEarlyQuestions();
    }

    /** Asks the leader and one neighbour for news, without waiting for a rumour. */
    public void askAround() {
        if (table.leader().fence() > 0) {
            ask(table.leader().peer());
        }
        anyNeighbour().ifPresent(this::ask);
    }

    public void ask(Address peer) {
        if (!peer.equals(self)) {
            network.send(peer, new Gossip.Behind(table.version()));
        }
    }

    /** For how long no {@link #tick} is needed, unless another call comes first. */
    public long restNanos() {
        boolean busy = !held.isEmpty() || isPulling() || spreadVersion != table.version();
        return busy ? 0 : Math.max(0, nextReminderNanos - clock.nanos());
    }

    /** To be called about every {@link #TICK}, except while it may {@linkplain #restNanos rest}. */
    public void tick() {
        heedRumours();
        spread();
        if (clock.nanos() - nextReminderNanos >= 0) {
            nextReminderNanos = clock.nanos() + REMINDER_GAP_NANOS;
            earlyQuestions.clear();
            anyNeighbour().ifPresent(to -> network.send(to, new Gossip.Rumour(table.version(), List.of())));
            if (!overlay().includesSelf()) {
                askAround();
            }
        }
    }

    private boolean advanceTo(Table next) {
        boolean believed = next.version() > table.version()
                && (next.clusterId().equals(table.clusterId())
                        || (isOurCluster.test(next.clusterId()) && table.version() == 0));
        if (believed) {
            table = next;
        }
        return believed;
    }

    private void answerEarlyQuestions() {
        earlyQuestions.forEach(asked -> answer(asked.asker(), asked.version(), asked.passes()));
        earlyQuestions.removeIf(asked -> asked.version() < table.version());
    }

    private void answer(Address asker, long theirs, int passes) {
        if (theirs >= table.version()) {
            return;
        }
        List<Commit> missing = recent.after(theirs);
        if (!missing.isEmpty() && changesIn(missing) <= MAX_RUMOUR_CHANGES) {
            network.send(asker, new Gossip.Commits(missing));
        } else if (longAnswers.maySend(asker, theirs, clock.nanos())) {
            Address helper =
                    helpers.insteadOfAnswering(asker, theirs, clock.nanos()).orElse(null);
            if (helper == null) {
                answerAtLength(asker, theirs, missing);
            } else if (passes < MAX_PASSES) {
                network.send(helper, new Gossip.AskedBy(asker, theirs, passes + 1));
            }
        }
    }

    private void answerAtLength(Address asker, long theirs, List<Commit> missing) {
        if (missing.isEmpty()) {
            network.send(asker, new Gossip.WholeTable(table.snapshot()));
            helpers.answered(asker, table.version(), rowsIn(table), clock.nanos());
        } else {
            network.send(asker, new Gossip.Commits(missing));
            helpers.answered(asker, theirs, changesIn(missing), clock.nanos());
        }
    }

    private static int rowsIn(Table table) {
        return table.partitions().size() + table.members().size();
    }

    private static int changesIn(List<Commit> commits) {
        return commits.stream().mapToInt(commit -> commit.changes().size()).sum();
    }

    private void heedRumours() {
        for (HeldRumours.Held due; (due = held.takeDue(table.version())) != null; ) {
            apply(due.rumour().commits());
            if (due.rumour().version() > table.version()) {
                gap = due;
                pullsLeft = PULLS_FOR_A_GAP;
            }
        }
        if (gap != null && isPulling() && clock.nanos() - nextPullNanos >= 0) {
            nextPullNanos = clock.nanos() + PULL_GAP_NANOS;
            pullsLeft--;
            ask(gap.from());
        }
        spread();
    }

    private boolean isPulling() {
        return gap != null && gap.rumour().version() > table.version() && pullsLeft > 0;
    }

    private void apply(List<Commit> commits) {
        for (Commit commit : commits) {
            if (commit.version() == table.version() + 1 && advanceTo(table.apply(commit))) {
                recent.add(commit, rowsIn(table));
            }
        }
    }

    private void spread() {
        if (spreadVersion == table.version() || clock.nanos() - nextRumourNanos < 0) {
            return;
        }
        List<Commit> news = recent.after(spreadVersion);
        if (isOnlyProgress(news) && clock.nanos() - nextRumourNanos < PROGRESS_GAP_NANOS) {
            return;
        }
        Gossip rumour = new Gossip.Rumour(table.version(), changesIn(news) <= MAX_RUMOUR_CHANGES ? news : List.of());
        overlay().neighbours().forEach(to -> network.send(to, rumour));
        spreadVersion = table.version();
        long now = clock.nanos();
        long lastingGap = table.members().size() * LASTING_GAP_NANOS_PER_MEMBER;
        restedAtNanos = Math.max(restedAtNanos, now) + lastingGap;
        nextRumourNanos = Math.max(now + RUMOUR_GAP_NANOS, restedAtNanos - PROMPT_RUMOURS * lastingGap);
    }

    private static boolean isOnlyProgress(List<Commit> news) {
        return changesIn(news) > 0
                && news.stream()
                        .flatMap(commit -> commit.changes().stream())
                        .allMatch(change -> change instanceof Change.PutSplit put
                                && put.split().phase() == Phase.INTENT);
    }

    @SuppressWarnings("ReferenceEquality") // A table keeps the same list until a member changes.
    private Overlay overlay() {
        if (overlay == null || overlay.members() != table.members()) {
            overlay = Overlay.of(table, self);
        }
        return overlay;
    }

    private Optional<Address> anyNeighbour() {
        List<Address> neighbours = overlay().neighbours();
        return neighbours.isEmpty() ? Optional.empty() : Optional.of(neighbours.get(random.nextInt(neighbours.size())));
    }
}
