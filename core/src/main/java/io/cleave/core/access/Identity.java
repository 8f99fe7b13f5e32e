package io.cleave.core.access;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** Somebody who may use a token's rights without showing its secret. */
public record Identity(Kind kind, String name) {
    public static final int MAX_NAME_LENGTH = 512;

    public enum Kind {
        /** A value of the chosen claim, in the identity provider's tokens. */
        OAUTH,
        /** A certificate's subject, as RFC 2253 writes it. */
        CERTIFICATE,
        /** What a server needs in order to check a password by SCRAM. */
        SCRAM;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The reverse of {@link #text}. */
    public static Optional<Identity> parse(String text) {
        return Arrays.stream(Kind.values())
                .filter(kind -> text.startsWith(kind + ":"))
                .map(kind -> new Identity(kind, text.substring(text.indexOf(':') + 1)))
                .findFirst();
    }

    /** Such as {@code oauth:billing}. */
    public String text() {
        return kind + ":" + name;
    }

    public boolean isLegal() {
        return !name.isEmpty()
                && name.length() <= MAX_NAME_LENGTH
                && name.chars().noneMatch(Character::isISOControl);
    }

    /** A token has one password at most. */
    boolean takesThePlaceOf(Identity other) {
        return equals(other) || (kind == Kind.SCRAM && other.kind == Kind.SCRAM);
    }

    /** What anybody may be shown. */
    @Override
    public String toString() {
        return kind == Kind.SCRAM ? kind + ":" : text();
    }
}
