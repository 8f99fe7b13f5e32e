package io.cleave.server.security;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Token;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    /** Empty unless exactly one token allows any of them. Reads the file. */
    Optional<Token> allowing(List<Identity> proven) {
        Set<Identity> wanted = Set.copyOf(proven);
        List<Token> found = valid().values().stream()
                .filter(token -> token.identities().stream().anyMatch(wanted::contains))
                .toList();
        return found.size() == 1 ? Optional.of(found.get(0)) : Optional.empty();
    }

    /** By their tokens' names. Reads the file. */
    Map<String, Identity> scramVerifiers() {
        Map<String, Identity> byName = new HashMap<>();
        valid().values()
                .forEach(token -> token.identities().stream()
                        .filter(identity -> identity.kind() == Identity.Kind.SCRAM)
                        .forEach(verifier -> byName.put(token.name(), verifier)));
        return byName;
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
