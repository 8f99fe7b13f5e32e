package io.cleave.core.coordinator.admin;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The requests that add, limit or revoke a token. Repeating one changes nothing more, and none undoes a revocation. */
final class TokenChanges {
    /** Every process holds the table, and a process that starts reads all of it. */
    private static final int MAX_TOKENS = 4096;

    private static final int MAX_PREFIXES = 16;
    private static final int MAX_IDENTITIES = 16;
    private static final long MIN_BYTES_PER_SECOND = 1024;
    private static final long MAX_BYTES_PER_SECOND = 1L << 40;

    private TokenChanges() {}

    static OperatorAnswer add(OperatorRequest.AddToken request, CommitDraft draft, Table table) {
        return put(request.token(), true, draft, table);
    }

    static OperatorAnswer limit(OperatorRequest.LimitToken request, CommitDraft draft, Table table) {
        Token current = current(request.token(), table);
        if (current.revoked()) {
            throw RefusedException.conflict("the token '" + current.name() + "' has been revoked");
        }
        return put(request.applyTo(current), false, draft, table);
    }

    static OperatorAnswer revoke(OperatorRequest.RevokeToken request, CommitDraft draft, Table table) {
        Token current = current(request.token(), table);
        boolean anotherOperator = Stream.concat(
                        table.tokens().stream().filter(token -> !token.inFile()),
                        request.inFile().stream().map(token -> current(token, table)))
                .anyMatch(token -> isOperator(token) && !token.digest().equals(current.digest()));
        if (isOperator(current) && !anotherOperator) {
            throw RefusedException.conflict("that is the last operator's token; add another first");
        }
        return put(current.asRevoked(), false, draft, table);
    }

    private static boolean isOperator(Token token) {
        return token.right() == Right.OPERATOR && !token.revoked();
    }

    private static Token current(Token token, Table table) {
        return listed(token, table).orElse(token);
    }

    private static Optional<Token> listed(Token token, Table table) {
        return table.tokens().stream()
                .filter(each -> each.digest().equals(token.digest()))
                .findFirst();
    }

    private static OperatorAnswer put(Token wanted, boolean isNew, CommitDraft draft, Table table) {
        Token known = listed(wanted, table).orElse(null);
        if (wanted.equals(known)) {
            return new OperatorAnswer.OfToken(wanted);
        }
        if (known != null && (known.revoked() || isNew)) {
            throw RefusedException.conflict("that secret belongs to the %stoken '%s'; make a new one"
                    .formatted(known.revoked() ? "revoked " : "", known.name()));
        }
        if (!wanted.revoked()) {
            check(wanted);
            checkIdentities(wanted, table);
        }
        if (known == null && !wanted.revoked()) {
            checkRoomFor(wanted, table);
        }
        draft.add(new Change.PutToken(wanted));
        draft.because(describe(wanted, isNew));
        return new OperatorAnswer.OfToken(wanted);
    }

    private static void check(Token token) {
        if (!token.name().matches(Token.NAME_PATTERN) || !token.digest().matches(Token.DIGEST_PATTERN)) {
            throw RefusedException.invalid(
                    "a token's name has up to 64 letters, digits and . _ - @, and its SHA-256 has 64 lower-case hexadecimal digits");
        }
        List<String> prefixes = token.scope().allPrefixes();
        Quota quota = token.quota();
        if (token.right() != Right.CLIENT && !(prefixes.isEmpty() && quota.equals(Quota.NONE))) {
            throw RefusedException.invalid("only a client token has a scope or a quota");
        }
        if (prefixes.size() > MAX_PREFIXES || !prefixes.stream().allMatch(ListQuery::isLegalPrefix)) {
            throw RefusedException.invalid("a token has at most %d prefixes, each empty or fit to be a topic's name: %s"
                    .formatted(MAX_PREFIXES, TopicNames.RULE));
        }
        if (prefixes.stream().anyMatch(prefix -> prefix.endsWith("*"))) {
            throw RefusedException.invalid("a prefix is no pattern; leave out the * at its end");
        }
        if (!isRate(quota.writeBytesPerSecond()) || !isRate(quota.readBytesPerSecond()) || quota.topics() < 0) {
            throw RefusedException.invalid(
                    "a quota is from 1 KiB to 1 TiB a second, or at least 1 topic; 0 is no limit");
        }
    }

    private static void checkIdentities(Token token, Table table) {
        List<Identity> identities = token.identities();
        if (identities.isEmpty()) {
            return;
        }
        if (token.right() != Right.CLIENT
                || identities.size() > MAX_IDENTITIES
                || !identities.stream().allMatch(Identity::isLegal)) {
            throw RefusedException.invalid(
                    "only a client token allows identities: up to %d, each of 1 to %d printable characters"
                            .formatted(MAX_IDENTITIES, Identity.MAX_NAME_LENGTH));
        }
        if (table.formatLevel() < FormatLevel.EIGHTH) {
            throw RefusedException.conflict(
                    "identities need format level 8; upgrade every process, and then run 'cleave format raise 8'");
        }
        for (Token other : table.tokens()) {
            if (!other.digest().equals(token.digest()) && !Collections.disjoint(other.identities(), identities)) {
                throw RefusedException.conflict(
                        "the token '%s' allows one of those identities already".formatted(other.name()));
            }
        }
    }

    private static boolean isRate(long bytesPerSecond) {
        return bytesPerSecond == Quota.UNLIMITED
                || (bytesPerSecond >= MIN_BYTES_PER_SECOND && bytesPerSecond <= MAX_BYTES_PER_SECOND);
    }

    private static void checkRoomFor(Token wanted, Table table) {
        List<Token> valid =
                table.tokens().stream().filter(token -> !token.revoked()).toList();
        // The caller has read the file, so another token of this name that came from there has left it.
        if (valid.stream().anyMatch(token -> token.name().equals(wanted.name()) && !token.inFile())) {
            throw RefusedException.conflict(
                    "another token is called '" + wanted.name() + "'; revoke it, or choose another name");
        }
        if (valid.size() >= MAX_TOKENS) {
            throw RefusedException.conflict("the cluster has " + MAX_TOKENS + " tokens already; revoke some");
        }
    }

    private static String describe(Token token, boolean isNew) {
        String subject = "the %s token '%s'".formatted(token.right(), token.name());
        if (token.revoked()) {
            return subject + " is revoked";
        }
        String limits = token.right() == Right.CLIENT
                ? " (scope: %s. Quota: %s)"
                        .formatted(token.scope().describe(), token.quota().describe())
                : "";
        String users = token.identities().isEmpty() ? "" : ", and allows " + token.identities();
        return subject + (isNew ? " is added" : " is changed") + limits + users;
    }
}
