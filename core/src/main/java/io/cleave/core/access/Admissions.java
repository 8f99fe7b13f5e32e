package io.cleave.core.access;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives each client token that is in use at a node one account, and ends that as soon as the token permits less. For one thread. */
public final class Admissions<A extends Admissions.Account> {
    /** What the connections of one token share. */
    public interface Account {
        void limitTo(Quota quota);

        /** Closes its connections. Their clients must log in again. */
        void end();
    }

    /** @param allowed all identities that its connections may have logged in with */
    private record Admitted<A>(A account, Scope scope, Set<Identity> allowed) {}

    private final Function<Token, A> newAccount;
    private final Map<String, Admitted<A>> byDigest = new LinkedHashMap<>();

    public Admissions(Function<Token, A> newAccount) {
        this.newAccount = newAccount;
    }

    /** Empty unless it is a client's. */
    public Optional<A> admit(Token token) {
        Admitted<A> known = byDigest.get(token.digest());
        if (known != null
                && (token.right() != Right.CLIENT
                        || !known.scope().equals(token.scope())
                        || !token.identities().containsAll(known.allowed()))) {
            end(token.digest());
        }
        if (token.right() != Right.CLIENT) {
            return Optional.empty();
        }
        Admitted<A> admitted = byDigest.computeIfAbsent(
                token.digest(), digest -> new Admitted<>(newAccount.apply(token), token.scope(), new HashSet<>()));
        admitted.allowed().addAll(token.identities());
        admitted.account().limitTo(token.quota());
        return Optional.of(admitted.account());
    }

    /** Ends the accounts whose tokens have gone, have another scope now, or no longer allow some identity. */
    public void review(Supplier<ValidTokens> tokens) {
        if (byDigest.isEmpty()) {
            return;
        }
        Map<String, Token> valid = tokens.get().byDigest();
        for (String digest : List.copyOf(byDigest.keySet())) {
            Token token = valid.get(digest);
            if (token == null) {
                end(digest);
            } else {
                admit(token);
            }
        }
    }

    public List<A> accounts() {
        return byDigest.values().stream().map(Admitted::account).toList();
    }

    private void end(String digest) {
        Objects.requireNonNull(byDigest.remove(digest)).account().end();
    }
}
