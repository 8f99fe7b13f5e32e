package io.cleave.core;

/** Checks that stay on in production, where Java's {@code assert} is off. A node that fails one must stop. */
public final class Invariant {
    static final class Broken extends IllegalStateException {
        private static final long serialVersionUID = 1;

        Broken(String message) {
            super(message);
        }
    }

    private Invariant() {}

    public static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new Broken(otherwise);
        }
    }
}
