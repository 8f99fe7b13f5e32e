package io.cleave.server.security;

import io.cleave.core.Bugs;
import io.cleave.core.access.Admissions;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Token;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.quota.RateLimiter;
import io.cleave.core.quota.WriteLimiter;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.process.FailStop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives each client token that is in use at a node one {@link Principal}, and keeps those up with the table and the
 * file. It also reports their traffic to the lease holder, and throttles them to the shares that come back.
 */
public final class NodeAuthenticator implements Authenticator, AutoCloseable {
    /** A token that has just been added may not have reached this node, so an unknown one is looked up again. */
    private static final Duration LOOK_AGAIN_AFTER = Duration.ofMillis(250);

    private static final int LOOKS = 4;

    private record Account(Principal principal, WriteLimiter writes, RateLimiter reads, RateLimiter others)
            implements Admissions.Account {
        @Override
        public void limitTo(Quota quota) {
            applyQuota(this, quota);
        }

        @Override
        public void end() {
            principal.end();
        }
    }

    private final TokenDirectory directory;
    private final Vouchers vouchers;
    private final Runnable refreshTable;
    private final Network network;
    private final AuditLog audit;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tokens", true));

    /** It belongs to the thread, as does the next. */
    private final Admissions<Account> admissions = new Admissions<>(this::newAccount);

    private List<Token> tableTokens = List.of();

    public NodeAuthenticator(
            TokenDirectory directory, Vouchers vouchers, Runnable refreshTable, Network network, AuditLog audit) {
        this.vouchers = vouchers;
        this.directory = directory;
        this.refreshTable = refreshTable;
        this.network = network;
        this.audit = audit;
        long gapMillis = Quotas.REPORT_INTERVAL.toMillis();
        var unused =
                thread.scheduleAtFixedRate(FailStop.guarded(this::tick), gapMillis, gapMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Optional<Principal>> authenticate(String secret) {
        CompletableFuture<Optional<Principal>> verdict = new CompletableFuture<>();
        post(() -> {
            Optional<List<Identity>> proven = vouchers.read(secret);
            // A client whose certificate opens nothing goes on to SASL, or is disconnected and tries again.
            boolean isFinal =
                    proven.orElse(List.of()).stream().noneMatch(each -> each.kind() == Identity.Kind.CERTIFICATE);
            lookUp(
                    () -> proven.map(identities -> directory.current().allowing(identities))
                            .orElseGet(() -> directory.find(secret)),
                    token -> admissions.admit(token).map(Account::principal),
                    isFinal ? LOOKS : 1,
                    verdict);
        });
        return verdict;
    }

    @Override
    public CompletableFuture<Optional<Identity>> scramVerifierOf(String user) {
        CompletableFuture<Optional<Identity>> verdict = new CompletableFuture<>();
        post(() -> lookUp(
                () -> Optional.ofNullable(directory.current().scramVerifiers().get(user)),
                Optional::of,
                LOOKS,
                verdict));
        return verdict;
    }

    @Override
    public CompletableFuture<List<String>> scramVerifiersFor(String voucher) {
        return CompletableFuture.supplyAsync(
                () -> vouchers.read(voucher).isEmpty()
                        ? List.of()
                        : directory.current().scramVerifiers().entrySet().stream()
                                .map(each ->
                                        each.getKey() + " " + each.getValue().name())
                                .toList(),
                this::post);
    }

    /** Without a table, even a token in the file may have been revoked. */
    @Override
    public boolean canJudge() {
        return directory.tables().get().version() > 0;
    }

    @Override
    public List<String> revokedDigests() {
        return Revocations.in(directory.tables().get());
    }

    public void tableChanged(Table table) {
        post(() -> {
            if (table.tokens() != tableTokens) {
                tableTokens = table.tokens();
                admissions.review(directory::current);
            }
        });
    }

    public void receive(Address from, Quotas.RateLimits message) {
        post(() -> {
            Map<String, Account> byName = new HashMap<>();
            admissions
                    .accounts()
                    .forEach(account -> byName.put(account.principal().name(), account));
            for (Quotas.RateLimit limit : message.limits()) {
                Account account = byName.get(limit.token());
                if (account != null && limit.reads()) {
                    account.reads().setShare(limit.bytesPerSecond(), System.nanoTime());
                } else if (account != null) {
                    account.writes().setShare(limit.bytesPerSecond(), System.nanoTime());
                }
            }
        });
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private <F, V> void lookUp(
            Supplier<Optional<F>> search,
            Function<F, Optional<V>> judge,
            int looksLeft,
            CompletableFuture<Optional<V>> verdict) {
        if (verdict.isDone()) {
            return;
        }
        boolean hasTable = canJudge();
        Optional<F> found = hasTable ? search.get() : Optional.empty();
        if (found.isPresent()) {
            verdict.complete(found.flatMap(judge));
        } else if (looksLeft > 1) {
            refreshTable.run();
            var unused = thread.schedule(
                    Bugs.guarded(() -> lookUp(search, judge, looksLeft - 1, verdict)),
                    LOOK_AGAIN_AFTER.toMillis(),
                    TimeUnit.MILLISECONDS);
        } else if (hasTable) {
            verdict.complete(Optional.empty());
        } else {
            verdict.completeExceptionally(new IllegalStateException("this node has no table yet"));
        }
    }

    private Account newAccount(Token token) {
        return new Account(
                new Principal(token.name(), token.scope(), audit),
                new WriteLimiter(token.name()),
                new RateLimiter(token.name(), true),
                new RateLimiter(token.name(), false));
    }

    private static void applyQuota(Account account, Quota quota) {
        account.writes().setQuota(quota.writeBytesPerSecond(), System.nanoTime());
        account.reads().setQuota(quota.readBytesPerSecond(), System.nanoTime());
        account.others().setQuota(quota.otherBytesPerSecondAtANode(), System.nanoTime());
        Throttles throttles = new Throttles(
                bytes -> account.writes().chargeAppends(bytes, System.nanoTime()),
                throttleOf(account.reads()),
                throttleOf(account.others()),
                bytes -> account.writes().chargeGroups(bytes, System.nanoTime()),
                bytes -> account.writes().chargeTopics(bytes, System.nanoTime()),
                bytes -> account.writes().chargeCommits(bytes, System.nanoTime()));
        account.principal().setThrottles(quota.limitsBytes() ? throttles : null);
    }

    private static Throttle throttleOf(RateLimiter limiter) {
        return new Throttle() {
            @Override
            public long charge(int bytes) {
                return limiter.charge(bytes, System.nanoTime());
            }

            @Override
            public long bytesPerSecond() {
                return limiter.wholeQuota();
            }
        };
    }

    private void tick() {
        admissions.review(directory::current);
        List<Quotas.RateUsage> usages = admissions.accounts().stream()
                .flatMap(account -> Stream.of(
                        account.writes().report(System.nanoTime()),
                        account.reads().report(System.nanoTime())))
                .filter(Objects::nonNull)
                .toList();
        if (!usages.isEmpty()) {
            network.send(directory.tables().get().leader().peer(), new Quotas.RateReport(usages));
        }
    }

    private void post(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException stopping) {
            // Its port is closed too.
        }
    }
}
