package io.cleave.server.admin.api;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Token;
import java.util.List;
import java.util.Objects;

/** @param inFile whether the servers' {@code tokens} file lists it */
public record TokenView(
        String name,
        String right,
        ScopeView scope,
        QuotaView quota,
        boolean inFile,
        boolean revoked,
        List<String> identities) {

    /** An earlier version's answer has no identities. */
    public TokenView {
        identities = Objects.requireNonNullElse(identities, List.of());
    }

    public static TokenView of(Token token) {
        return new TokenView(
                token.name(),
                token.right().toString(),
                ScopeView.of(token.scope()),
                QuotaView.of(token.quota()),
                token.inFile(),
                token.revoked(),
                token.identities().stream().map(Identity::toString).toList());
    }
}
