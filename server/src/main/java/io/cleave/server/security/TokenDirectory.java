package io.cleave.server.security;

import io.cleave.core.access.Token;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The tokens that a server accepts: those in its file and those in the table, whose word counts where both have one. A token
 * that came from the file ends when it leaves the file, even if the table has limits for it.
 */
public record TokenDirectory(Keys keys, Supplier<Table> tables) {

    /** Reads the file. */
    public Optional<Token> find(String secret) {
        String digest = Tokens.digest(secret);
        Optional<Token> inFile = withDigest(keys.fileTokens(), digest);
        return withDigest(tables.get().tokens(), digest)
                .or(() -> inFile)
                .filter(token -> !token.revoked() && (!token.inFile() || inFile.isPresent()));
    }

    /** By digest, without the revoked ones. Reads the file. */
    public Map<String, Token> valid() {
        Map<String, Token> byDigest = new HashMap<>();
        keys.fileTokens().forEach(token -> byDigest.put(token.digest(), token));
        for (Token token : tables.get().tokens()) {
            if (!token.inFile() || byDigest.containsKey(token.digest())) {
                byDigest.put(token.digest(), token);
            }
        }
        byDigest.values().removeIf(Token::revoked);
        return byDigest;
    }

    /** Whether a token of the table has left the file that it came from, or security is off. Reads the file. */
    public static boolean hasEnded(Token token, Optional<Keys> keys) {
        return keys.isEmpty()
                || (token.inFile()
                        && withDigest(keys.get().fileTokens(), token.digest()).isEmpty());
    }

    private static Optional<Token> withDigest(List<Token> tokens, String digest) {
        return tokens.stream().filter(token -> token.digest().equals(digest)).findFirst();
    }
}
