package io.cleave.server.admin.http;

import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.audit.AuditEvent;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.security.Keys;
import io.cleave.server.security.TokenDirectory;
import io.cleave.server.security.Vouchers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides whether a call may be made, and in whose name. Without keys, anybody may do anything, in any name. */
public final class Authorizer {
    private final Optional<TokenDirectory> tokens;
    private final Optional<Supplier<Table>> tables;
    private final Optional<Vouchers> members;
    private final Predicate<Token> isRevoked;
    private final AuditLog audit;

    public Authorizer(Optional<Keys> keys, Optional<Supplier<Table>> tables, AuditLog audit) {
        this(keys, tables, token -> false, audit);
    }

    /** @param tables empty in a process that never has a table, which goes by its tokens file and by {@code isRevoked} */
    Authorizer(Optional<Keys> keys, Optional<Supplier<Table>> tables, Predicate<Token> isRevoked, AuditLog audit) {
        this.isRevoked = isRevoked;
        this.audit = audit;
        this.tables = tables;
        members = keys.map(own -> new Vouchers(own, List.of()));
        tokens = keys.map(own -> new TokenDirectory(own, tables.orElse(() -> Table.UNSEEDED)));
    }

    /**
     * The call in the name of its token's holder. A forwarded call brings the caller's own token along, so the lease
     * holder needn't take another process's word for who it was.
     */
    HttpCall admit(HttpCall call) {
        if (tokens.isEmpty()) {
            return call;
        }
        if (call.path().equals(Http.OBSTACLES)
                && members.flatMap(own -> own.read(call.token())).isPresent()) {
            return call.madeBy("member");
        }
        boolean awaitsTable = tables.filter(each -> each.get().version() == 0).isPresent();
        Token holder = tokens.get()
                .find(call.token())
                .filter(isRevoked.negate())
                .orElseThrow(() -> awaitsTable
                        ? AdminException.unavailable(
                                "this process has no table yet, and its tokens file doesn't list that token")
                        : new AdminException(
                                AdminException.UNAUTHENTICATED,
                                "unauthenticated",
                                "this needs a viewer's or an operator's token, as 'Authorization: Bearer TOKEN'"));
        Right needed = call.method().equals("GET") ? Right.VIEWER : Right.OPERATOR;
        if (!holder.right().includes(needed)) {
            throw new AdminException(
                    403,
                    "forbidden",
                    "the token of '%s' has the right '%s', and this needs '%s'"
                            .formatted(holder.name(), holder.right(), needed));
        }
        // The table may say that a token in the file has been revoked. Only a cluster that has none can be founded.
        if (needed == Right.OPERATOR && awaitsTable && !call.path().equals(Http.FOUND)) {
            throw AdminException.unavailable("this process has no table yet");
        }
        return call.madeBy(holder.name());
    }

    void auditRefusal(HttpCall call, String from, AdminException refusal) {
        audit.record(new AuditEvent(
                AuditEvent.Kind.REFUSAL,
                callerOf(call),
                from,
                call.method() + " " + call.path(),
                "",
                String.valueOf(refusal.status())));
    }

    /** A call that is passed on is recorded at both ends, since a caller could claim to be passing one on. */
    Http.Reply audited(HttpCall call, String from, Http.Reply reply) {
        if (!call.method().equals("GET")) {
            String body = new String(call.body(), StandardCharsets.UTF_8).replaceAll("\\s+", " ");
            audit.record(new AuditEvent(
                    AuditEvent.Kind.CHANGE,
                    call.caller(),
                    from,
                    call.method() + " " + call.path(),
                    body,
                    String.valueOf(reply.status())));
        }
        return reply;
    }

    private String callerOf(HttpCall call) {
        return tokens.flatMap(known -> known.find(call.token()))
                .map(Token::name)
                .orElse(AuditLog.ANONYMOUS);
    }

    /** The console's own files say nothing about the cluster, and it takes them to ask for a token. */
    public static boolean isPublic(HttpCall call) {
        return Console.isFile(call)
                || (call.method().equals("GET") && call.path().equals("/livez"));
    }
}
