package io.cleave.server.admin;

import io.cleave.core.access.Identity;
import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.QuotaView;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenChangeView;
import io.cleave.server.admin.api.TokenLimits;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.admin.api.TokenView;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.security.Keys;
import io.cleave.server.security.ScramVerifier;
import io.cleave.server.security.TokenDirectory;
import io.cleave.server.security.Tokens;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Lists, adds, limits and revokes tokens. A change is answered once the nodes have it, or with those that don't. */
final class TokenApi {
    /** Together with the commit, this must fit in the time for which a forwarding coordinator waits. */
    private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration SPREAD_CHECK = Duration.ofMillis(50);

    private final LeaseHolder leaseHolder;
    private final Optional<Keys> keys;

    TokenApi(LeaseHolder leaseHolder, Optional<Keys> keys) {
        this.leaseHolder = leaseHolder;
        this.keys = keys;
    }

    List<TokenView> list() {
        return valid().stream()
                .sorted(Comparator.comparing(Token::name))
                .map(TokenView::of)
                .toList();
    }

    TokenChangeView add(HttpCall call) {
        TokenOrder order = Json.read(call.body(), TokenOrder.class);
        Right right = order.parsedRight();
        if (order.name() == null || (right == Right.CLIENT && order.scope() == null)) {
            throw AdminException.invalid("a token needs a 'name', and a client's needs a 'scope' too");
        }
        String secret = order.sha256() == null ? Tokens.newSecret() : "";
        String digest = order.sha256() == null ? Tokens.digest(secret) : order.sha256();
        if (directoryOf(Table.UNSEEDED).valid().values().stream()
                .anyMatch(inFile -> inFile.digest().equals(digest))) {
            throw new AdminException(409, "conflict", "the tokens file lists that secret; make a new one");
        }
        if (named(order.name()).filter(Token::inFile).isPresent()) {
            throw new AdminException(409, "conflict", "the tokens file has a token of that name; choose another");
        }
        Token bare = new Token(order.name(), right, digest, Scope.NOTHING, Quota.NONE, false, false);
        return commit(
                new OperatorRequest.AddToken(
                        limits(new TokenLimits(order.scope(), order.quota(), order.allow(), null), bare, call)
                                .applyTo(bare),
                        call.caller()),
                call,
                secret);
    }

    TokenChangeView limit(HttpCall call) {
        Token token = named(call.name()).orElseThrow(() -> unknown(call));
        return commit(limits(Json.read(call.body(), TokenLimits.class), token, call), call, "");
    }

    private static OperatorRequest.LimitToken limits(TokenLimits limits, Token token, HttpCall call) {
        ScopeView scope = limits.scope();
        QuotaView quota = Objects.requireNonNullElse(limits.quota(), new QuotaView(null, null, null));
        return new OperatorRequest.LimitToken(
                token,
                scope == null ? null : scope.toScope(),
                quota.writeBytesPerSecond(),
                quota.readBytesPerSecond(),
                quota.topics(),
                editIn(limits),
                call.caller());
    }

    private static IdentityEdit editIn(TokenLimits limits) {
        List<Identity> allowed = identitiesIn(limits.allow());
        if (allowed.stream()
                .anyMatch(each -> each.kind() == Identity.Kind.SCRAM && !ScramVerifier.isWellFormed(each))) {
            throw AdminException.invalid("'scram:' takes a verifier, which 'cleave token allow --scram' makes");
        }
        return new IdentityEdit(allowed, identitiesIn(limits.disallow()));
    }

    private static List<Identity> identitiesIn(@Nullable List<String> texts) {
        return texts == null
                ? List.of()
                : texts.stream().map(TokenApi::identityIn).toList();
    }

    private static Identity identityIn(@Nullable String text) {
        Identity identity = Identity.parse(String.valueOf(text))
                .orElseThrow(() -> AdminException.invalid("an identity begins with oauth:, certificate: or scram:"));
        try {
            return identity.kind() == Identity.Kind.CERTIFICATE
                    ? new Identity(identity.kind(), new X500Principal(identity.name()).getName())
                    : identity;
        } catch (IllegalArgumentException malformed) {
            throw AdminException.invalid(
                    "that subject is malformed, or has an uncommon attribute. Write it as 'openssl x509 -noout -subject -nameopt RFC2253,oid,dump_all' does after 'subject='");
        }
    }

    /** A repeat finds the revoked token, and is answered as the first call was. */
    TokenChangeView revoke(HttpCall call) {
        Token token = named(call.name())
                .or(() -> leaseHolder.overview().table().tokens().stream()
                        .filter(each -> each.name().equals(call.name()))
                        .reduce((earlier, later) -> later))
                .orElseThrow(() -> unknown(call));
        List<Token> inFile = List.copyOf(directoryOf(Table.UNSEEDED).valid().values());
        TokenChangeView revoked = commit(new OperatorRequest.RevokeToken(token, inFile, call.caller()), call, "");
        if (directoryOf(leaseHolder.overviewAfterChange().table()).valid().values().stream()
                .anyMatch(other -> other.name().equals(token.name()) && other.inFile() != token.inFile())) {
            throw new AdminException(
                    409,
                    "conflict",
                    "the tokens file and the table each had a token of that name, and one is still valid; revoke it again");
        }
        return revoked;
    }

    private Optional<Token> named(String name) {
        return valid().stream().filter(token -> token.name().equals(name)).findFirst();
    }

    private Collection<Token> valid() {
        return directoryOf(leaseHolder.overview().table()).valid().values();
    }

    private TokenDirectory directoryOf(Table table) {
        return new TokenDirectory(
                keys.orElseThrow(() -> new AdminException(
                        409, "conflict", "this cluster has no tokens, since security.dir isn't set")),
                () -> table);
    }

    private TokenChangeView commit(OperatorRequest request, HttpCall call, String secret) {
        Token token = ((OperatorAnswer.OfToken) leaseHolder.ask(request, call)).token();
        long version = leaseHolder.overviewAfterChange().table().version();
        long deadline = System.nanoTime() + SPREAD_TIMEOUT.toNanos();
        List<Integer> behind = nodesBehind(version);
        while (!behind.isEmpty() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(SPREAD_CHECK.toNanos());
            behind = nodesBehind(version);
        }
        return new TokenChangeView(TokenView.of(token), secret, behind);
    }

    private List<Integer> nodesBehind(long version) {
        Overview overview = leaseHolder.overviewAfterChange();
        return overview.table().members().stream()
                .filter(Member::live)
                .map(Member::id)
                .filter(node -> {
                    Overview.NodeReport report = overview.nodes().get(node);
                    return report == null || report.tableVersion() < version;
                })
                .toList();
    }

    private static AdminException unknown(HttpCall call) {
        return new AdminException(
                404, "unknown", "no token is called '%s'; 'cleave token list' shows them".formatted(call.name()));
    }
}
