package io.cleave.core.access;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tokens that a server accepts: those in its file and those in the table, whose word counts where both have one. A token
 * that came from the file ends when it leaves the file, even if the table has limits for it.
 */
public record ValidTokens(List<Token> inFile, List<Token> inTable) {
    public Optional<Token> withDigest(String digest) {
        return new ValidTokens(only(digest, inFile), only(digest, inTable))
                .all()
                .findFirst();
    }

    /** Empty unless exactly one token allows any of them. */
    public Optional<Token> allowing(List<Identity> proven) {
        Set<Identity> wanted = Set.copyOf(proven);
        List<Token> found = all().filter(token -> token.identities().stream().anyMatch(wanted::contains))
                .toList();
        return found.size() == 1 ? Optional.of(found.get(0)) : Optional.empty();
    }

    /** By their tokens' names. */
    public Map<String, Identity> scramVerifiers() {
        Map<String, Identity> byName = new HashMap<>();
        all().forEach(token -> token.identities().stream()
                .filter(identity -> identity.kind() == Identity.Kind.SCRAM)
                .forEach(verifier -> byName.put(token.name(), verifier)));
        return byName;
    }

    public Map<String, Token> byDigest() {
        Map<String, Token> byDigest = new LinkedHashMap<>();
        inFile.forEach(token -> byDigest.put(token.digest(), token));
        for (Token token : inTable) {
            if (!token.inFile() || byDigest.containsKey(token.digest())) {
                byDigest.put(token.digest(), token);
            }
        }
        byDigest.values().removeIf(Token::revoked);
        return byDigest;
    }

    private Stream<Token> all() {
        return byDigest().values().stream();
    }

    private static List<Token> only(String digest, List<Token> tokens) {
        return tokens.stream().filter(token -> token.digest().equals(digest)).toList();
    }
}
