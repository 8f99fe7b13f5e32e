package io.cleave.server.security;

import io.cleave.core.access.Token;
import io.cleave.core.access.ValidTokens;
import io.cleave.core.table.Table;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Where a server finds its {@link ValidTokens}. Each method reads the file. */
public record TokenDirectory(Keys keys, Supplier<Table> tables) {
    public Optional<Token> find(String secret) {
        return current().withDigest(Tokens.digest(secret));
    }

    /** By digest, without the revoked ones. */
    public Map<String, Token> valid() {
        return current().byDigest();
    }

    ValidTokens current() {
        return new ValidTokens(keys.fileTokens(), tables.get().tokens());
    }

    /** Whether a token of the table has left the file that it came from, or security is off. */
    public static boolean hasEnded(Token token, Optional<Keys> keys) {
        return keys.isEmpty()
                || (token.inFile()
                        && keys.get().fileTokens().stream()
                                .noneMatch(listed -> listed.digest().equals(token.digest())));
    }
}
