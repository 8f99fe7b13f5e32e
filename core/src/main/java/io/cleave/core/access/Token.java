package io.cleave.core.access;

import java.util.List;

/**
 * What a server knows of a token. The secret isn't among it.
 *
 * @param digest the secret's SHA-256, in hexadecimal
 * @param inFile whether the servers' {@code tokens} file lists it. If the table lists it too, the table's entry counts.
 * @param identities none below format level 8
 */
public record Token(
        String name,
        Right right,
        String digest,
        Scope scope,
        Quota quota,
        boolean inFile,
        boolean revoked,
        List<Identity> identities) {
    public static final String NAME_PATTERN = "[\\w][\\w.@-]{0,63}";
    public static final String DIGEST_PATTERN = "[0-9a-f]{64}";

    public Token {
        identities = List.copyOf(identities);
    }

    public Token(String name, Right right, String digest, Scope scope, Quota quota, boolean inFile, boolean revoked) {
        this(name, right, digest, scope, quota, inFile, revoked, List.of());
    }

    public static Token fromFile(String name, Right right, String digest) {
        Scope scope = right == Right.CLIENT ? Scope.EVERYTHING : Scope.NOTHING;
        return new Token(name, right, digest, scope, Quota.NONE, true, false);
    }

    public Token limitedTo(Scope newScope, Quota newQuota) {
        return new Token(name, right, digest, newScope, newQuota, inFile, revoked, identities);
    }

    public Token with(IdentityEdit edit) {
        return new Token(name, right, digest, scope, quota, inFile, revoked, edit.applyTo(identities));
    }

    public Token asRevoked() {
        return new Token(name, right, digest, Scope.NOTHING, Quota.NONE, inFile, true);
    }
}
