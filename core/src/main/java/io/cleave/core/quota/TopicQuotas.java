package io.cleave.core.quota;

import io.cleave.core.Clock;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Token;
import io.cleave.core.item.ItemMap;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An owner's part in quotas on topics. It creates a topic under a quota only with a permit from the {@link QuotaServer},
 * which never has more topics and permits out than the quota allows. The check goes by the topic's name, so it doesn't
 * matter which way a request came, and an append to a topic that exists never meets it.
 *
 * <p>Each of a topic's partitions counts as one topic, since it takes as much memory. The owner of partition 0 counts them all.
 */
public final class TopicQuotas {
    private static final long REPORT_NANOS = Quotas.REPORT_INTERVAL.toNanos();
    private static final long MIN_REPORT_GAP_NANOS = Duration.ofMillis(20).toNanos();

    /** Longer than clients wait before they try again. */
    private static final long PERMIT_LIFE_NANOS = Duration.ofMillis(1500).toNanos();

    /** After this, tenants go on without the lease holder, and each node holds only itself to their quotas. */
    private static final long SERVER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MAX_WANTED = 16_384;

    private static final class Account {
        /** How many permits each waiting topic needs, by its hash. */
        final Map<Long, Integer> wanted = new HashMap<>();

        long quota;
        long permits;
        long grantedAtNanos;

        /** Topics that have gone to another node, and must go on counting until that has reported them. */
        long handedOver;

        long handedOverAtNanos;

        /** How many more topics the quota allowed when the server last said. */
        long headroom = Long.MAX_VALUE;

        /** Whether the headroom could refuse a topic, and so must be kept up to date. */
        boolean isNearLimit() {
            return headroom < TopicNames.MAX_PARTITIONS;
        }
    }

    private final Incarnation self;
    private final ItemMap topics;
    private final Supplier<List<HashRange>> servedRanges;
    private final Network network;
    private final Clock clock;
    private final Map<String, Account> accounts = new TreeMap<>();

    /** The names that were last refused, by hash. An append that gives only an id must be told why its topic is missing. */
    private final Map<Long, String> refused = new LinkedHashMap<>();

    private Table table = Table.UNSEEDED;
    private Map<String, List<String>> prefixesByToken = Map.of();
    private List<HashRange> countedRanges = List.of();

    /** Its counts are reported. It is replaced when {@link #recount} is complete. */
    private TopicCounter counter;

    private @Nullable TopicCounter recount;
    private boolean hasNewPrefixes;
    private long sequence;
    private boolean awaitsAnswer;
    private boolean hasNews;
    private long reportedAtNanos;

    private long answeredAtNanos;

    /** @param servedRanges in hash order */
    public TopicQuotas(
            Incarnation self, ItemMap topics, Supplier<List<HashRange>> servedRanges, Network network, Clock clock) {
        this.self = self;
        this.topics = topics;
        this.servedRanges = servedRanges;
        this.network = network;
        this.clock = clock;
        counter = new TopicCounter(topics, List.of(), Map.of());
    }

    public void tableChanged(Table newer) {
        boolean tokensChanged = newer.tokens() != table.tokens();
        table = newer;
        if (tokensChanged) {
            followTokens();
        }
        if (!accounts.isEmpty()) {
            hasNews |= tokensChanged;
            recountIfRangesChanged();
        }
    }

    /**
     * Called just before a topic is created or gains partitions, which must then happen if this says {@link Outcome#OK}. While a permit is on
     * its way it says {@link Outcome#NOT_OWNER}, which every caller takes to mean "nothing was done; ask again shortly".
     */
    public Outcome admit(String topic, long hash, int partitions) {
        if (accounts.isEmpty()) {
            return Outcome.OK;
        }
        Set<String> tokens = (recount == null ? counter : recount).tokensOf(topic);
        Outcome outcome = Outcome.OK;
        for (String token : tokens) {
            Outcome each = check(token, hash, partitions);
            outcome = outcome == Outcome.TOPIC_QUOTA_EXCEEDED || each == Outcome.OK ? outcome : each;
        }
        refused.remove(hash);
        if (outcome == Outcome.TOPIC_QUOTA_EXCEEDED) {
            refused.put(hash, topic);
            if (refused.size() > MAX_WANTED) {
                refused.remove(refused.keySet().iterator().next());
            }
        } else if (outcome == Outcome.OK) {
            for (String token : tokens) {
                Account account = accountOf(token);
                account.permits = Math.max(0, account.permits - partitions);
                account.wanted.remove(hash);
            }
            count(topic, hash, partitions);
        }
        return outcome;
    }

    /** Whether a topic with this hash was refused lately, and still would be. */
    public boolean isRefusing(long hash) {
        String topic = refused.get(hash);
        return topic != null
                && (recount == null ? counter : recount)
                        .tokensOf(topic).stream().anyMatch(token -> accountOf(token).headroom == 0);
    }

    public void deleted(String topic, long hash, int partitions) {
        if (!accounts.isEmpty()) {
            count(topic, hash, -partitions);
        }
    }

    public void receive(Quotas.TopicGrants answer) {
        if (!answer.to().equals(self)) {
            return;
        }
        answeredAtNanos = clock.nanos();
        // The server has forgotten any grant that a later report didn't mention.
        if (awaitsAnswer && answer.sequence() == sequence) {
            awaitsAnswer = false;
            answer.grants().forEach(this::accept);
        }
    }

    /** Does what is due, and returns when to be called again. */
    public long step() {
        if (accounts.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long now = clock.nanos();
        if (recount != null) {
            continueRecount(recount);
        }
        if (now - reportDueNanos() >= 0) {
            recountIfRangesChanged();
            report(now);
        }
        return recount == null ? reportDueNanos() : now;
    }

    private Account accountOf(String token) {
        return Objects.requireNonNull(accounts.get(token));
    }

    private Outcome check(String token, long hash, int partitions) {
        Account account = accountOf(token);
        if (account.permits >= partitions) {
            return Outcome.OK;
        }
        if (account.headroom < partitions) {
            return Outcome.TOPIC_QUOTA_EXCEEDED;
        }
        if (clock.nanos() - answeredAtNanos > SERVER_TIMEOUT_NANOS) {
            return counter.count(token) + partitions <= account.quota ? Outcome.OK : Outcome.TOPIC_QUOTA_EXCEEDED;
        }
        if (account.wanted.size() < MAX_WANTED) {
            account.wanted.put(hash, partitions);
        }
        hasNews = true;
        return Outcome.NOT_OWNER;
    }

    private void accept(Quotas.TopicGrant grant) {
        Account account = accounts.get(grant.token());
        if (account != null) {
            account.headroom = grant.headroom();
            account.wanted.clear();
            if (grant.permits() > 0) {
                account.permits += grant.permits();
                account.grantedAtNanos = clock.nanos();
            }
        }
    }

    private void count(String topic, long hash, int difference) {
        counter.changed(topic, hash, difference);
        if (recount != null) {
            recount.changed(topic, hash, difference);
        }
        hasNews |= !counter.tokensOf(topic).isEmpty();
    }

    /** News goes early, but not while an answer is awaited, since a new report would make that answer worthless. */
    private long reportDueNanos() {
        return reportedAtNanos + (hasNews && !awaitsAnswer ? MIN_REPORT_GAP_NANOS : REPORT_NANOS);
    }

    private void followTokens() {
        if (accounts.isEmpty()) {
            answeredAtNanos = clock.nanos();
            reportedAtNanos = answeredAtNanos - REPORT_NANOS;
        }
        Map<String, List<String>> prefixes = new HashMap<>();
        for (Token token : lastOfEachName(table.tokens())) {
            if (token.quota().topics() != Quota.UNLIMITED) {
                prefixes.put(token.name(), token.scope().write());
                Account account = accounts.computeIfAbsent(token.name(), absent -> new Account());
                if (account.quota != token.quota().topics()) {
                    account.quota = token.quota().topics();
                    account.permits = 0;
                    account.headroom = Long.MAX_VALUE;
                }
            }
        }
        accounts.keySet().retainAll(prefixes.keySet());
        if (!prefixes.equals(prefixesByToken)) {
            prefixesByToken = prefixes;
            hasNewPrefixes = true;
            beginRecount(servedRanges.get());
        }
    }

    /** An earlier one has left the tokens file, and its quota isn't meant for its successor. */
    private static Collection<Token> lastOfEachName(List<Token> tokens) {
        Map<String, Token> byName = new HashMap<>();
        tokens.stream().filter(token -> !token.revoked()).forEach(token -> byName.put(token.name(), token));
        return byName.values();
    }

    private void recountIfRangesChanged() {
        List<HashRange> ranges = servedRanges.get();
        if (!ranges.equals(countedRanges)) {
            beginRecount(ranges);
        }
    }

    private void beginRecount(List<HashRange> ranges) {
        countedRanges = ranges;
        recount = new TopicCounter(topics, ranges, prefixesByToken);
    }

    private void continueRecount(TopicCounter running) {
        if (!running.isComplete()) {
            running.scanSlice();
            return;
        }
        accounts.forEach((token, account) -> {
            account.handedOver += Math.max(0, counter.count(token) - running.count(token));
            account.handedOverAtNanos = clock.nanos();
        });
        counter = running;
        recount = null;
        hasNewPrefixes = false;
        hasNews = true;
    }

    private void report(long nowNanos) {
        List<Quotas.TopicUsage> usages = new ArrayList<>();
        accounts.forEach((token, account) -> {
            if (nowNanos - account.grantedAtNanos > PERMIT_LIFE_NANOS) {
                account.permits = 0;
            }
            if (nowNanos - account.handedOverAtNanos > PERMIT_LIFE_NANOS) {
                account.handedOver = 0;
            }
            // Until a recount is complete, the count may be of topics that have left.
            long doubtful = recount == null ? 0 : counter.count(token);
            long reserved = account.permits + account.handedOver + doubtful;
            long wanted =
                    account.wanted.values().stream().mapToLong(each -> each).sum();
            long count = counter.count(token) - doubtful;
            if (count > 0 || reserved > 0 || wanted > 0 || account.isNearLimit()) {
                usages.add(new Quotas.TopicUsage(token, count, reserved, wanted, account.isNearLimit()));
            }
        });
        reportedAtNanos = nowNanos;
        hasNews = false;
        awaitsAnswer = true;
        network.send(
                table.leader().peer(),
                new Quotas.TopicReport(self, ++sequence, hasNewPrefixes ? 0 : table.version(), usages));
    }
}
