package io.cleave.core.quota;

import io.cleave.core.Clock;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Token;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Answers the nodes' reports on quotas. Nodes send them to the lease holder, but nothing here is stored or needs the
 * lease: a new holder has heard all that it needs after one round of reports. One thread at a time may call it.
 */
public final class QuotaServer {
    /** How long to wait for every node's count before granting topics without it. */
    private static final long COUNT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** An evicted node's topics still count until its heirs have reported them. */
    private static final long REPORT_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

    private record Rate(String token, boolean reads) {}

    /** @param reserved its topics, and those that it may create without asking again */
    private record Claim(long topics, long reserved) {}

    private record NodeClaims(long sequence, long tableVersion, long atNanos, Map<String, Claim> byToken) {}

    private final Network network;
    private final Clock clock;
    private final Predicate<Token> hasEnded;
    private final Map<Rate, RateAllocator> rates = new HashMap<>();
    private final Map<Incarnation, NodeClaims> claims = new HashMap<>();
    private final Givers givers = new Givers();
    private List<Token> tokens = List.of();
    private Map<String, Token> byName = Map.of();
    private long countsNeededOfVersion;
    private long countsNeededSinceNanos;

    /** @param hasEnded whether nobody can use a token any more, although the table lists it */
    public QuotaServer(Network network, Clock clock, Predicate<Token> hasEnded) {
        this.hasEnded = hasEnded;
        this.network = network;
        this.clock = clock;
    }

    public void receive(Address from, Quotas message, Table table) {
        follow(table);
        if (message instanceof Quotas.RateReport report) {
            network.send(from, limitsFor(from, report));
        } else if (message instanceof Quotas.TopicReport report && table.isLive(report.from())) {
            givers.follow(table);
            forgetOldClaims(table);
            NodeClaims earlier = claims.get(report.from());
            if (earlier == null || earlier.sequence() < report.sequence()) {
                network.send(from, grantsFor(report, table));
            }
        }
    }

    private void follow(Table table) {
        if (table.tokens() != tokens) {
            tokens = table.tokens();
            byName = new HashMap<>();
            tokens.stream().filter(token -> !token.revoked()).forEach(token -> byName.put(token.name(), token));
            rates.entrySet().removeIf(rate -> rate.getValue().quota() != quotaOf(rate.getKey()));
            awaitCounts(table);
        }
    }

    private void awaitCounts(Table table) {
        countsNeededOfVersion = table.version();
        countsNeededSinceNanos = clock.nanos();
    }

    private long quotaOf(Rate rate) {
        Token token = byName.get(rate.token());
        return token == null ? Quota.UNLIMITED : token.quota().bytesPerSecond(rate.reads());
    }

    private Quotas.RateLimits limitsFor(Address node, Quotas.RateReport report) {
        List<Quotas.RateLimit> limits = new ArrayList<>();
        long now = clock.nanos();
        for (Quotas.RateUsage usage : report.usages()) {
            Rate rate = new Rate(usage.token(), usage.reads());
            long quota = quotaOf(rate);
            if (quota != Quota.UNLIMITED) {
                long limit = rates.computeIfAbsent(rate, absent -> new RateAllocator(quota, now))
                        .report(node, usage, now);
                limits.add(new Quotas.RateLimit(usage.token(), usage.reads(), limit));
            }
        }
        return new Quotas.RateLimits(limits);
    }

    private void forgetOldClaims(Table table) {
        long now = clock.nanos();
        claims.values().removeIf(node -> now - node.atNanos() > REPORT_LIFE_NANOS);
        if (claims.isEmpty()) {
            awaitCounts(table);
        }
    }

    private Quotas.TopicGrants grantsFor(Quotas.TopicReport report, Table table) {
        Map<String, Claim> own = new HashMap<>();
        claims.put(report.from(), new NodeClaims(report.sequence(), report.tableVersion(), clock.nanos(), own));
        List<Quotas.TopicGrant> grants = new ArrayList<>();
        for (Quotas.TopicUsage usage : report.usages()) {
            long reserved = usage.topics() + usage.reserved();
            own.put(usage.token(), new Claim(usage.topics(), reserved));
            Token token = byName.get(usage.token());
            if ((usage.wanted() > 0 || usage.nearLimit())
                    && token != null
                    && token.quota().topics() != Quota.UNLIMITED) {
                Quotas.TopicGrant grant = hasEnded.test(token)
                        ? new Quotas.TopicGrant(usage.token(), usage.wanted(), Long.MAX_VALUE)
                        : grant(usage, token.quota().topics(), table);
                own.put(usage.token(), new Claim(usage.topics(), reserved + grant.permits()));
                grants.add(grant);
            }
        }
        return new Quotas.TopicGrants(report.from(), report.sequence(), grants);
    }

    /** A topic that may be counted twice holds back a permit, which only makes a creation wait. It is no reason to refuse one. */
    private Quotas.TopicGrant grant(Quotas.TopicUsage usage, long quota, Table table) {
        long existing = 0;
        long reserved = 0;
        for (Map.Entry<Incarnation, NodeClaims> node : claims.entrySet()) {
            Claim claim = node.getValue().byToken().get(usage.token());
            if (claim != null) {
                boolean certain =
                        givers.countsOnlyItsOwn(node.getKey(), node.getValue().tableVersion());
                existing += certain ? claim.topics() : 0;
                reserved += claim.reserved();
            }
        }
        long room = hasAllCounts(table) ? Math.max(0, quota - reserved) : 0;
        return new Quotas.TopicGrant(usage.token(), Math.min(room, usage.wanted()), Math.max(0, quota - existing));
    }

    private boolean hasAllCounts(Table table) {
        return clock.nanos() - countsNeededSinceNanos > COUNT_TIMEOUT_NANOS
                || table.members().stream().filter(Member::live).allMatch(member -> {
                    NodeClaims node = claims.get(member.incarnation());
                    return node != null && node.tableVersion() >= countsNeededOfVersion;
                });
    }
}
