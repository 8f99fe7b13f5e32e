package io.cleave.core.knownbugs;

/** Marks one assertion as expected to fail, because of a bug in docs/known-issues.md. */
public final class KnownBug {
    private KnownBug() {}

    /** The assertion that would hold if the bug were fixed. */
    @FunctionalInterface
    public interface Assertion {
        void check() throws Exception;
    }

    /**
     * Passes only if the assertion fails. Stage the bug before this call, so that a failure of the
     * staging still fails the test, as does any exception but an {@link AssertionError}.
     *
     * @param name the bug's file in {@code journal/bugs}, without its ending
     */
    public static void stillShows(String name, Assertion assertion) {
        try {
            assertion.check();
        } catch (AssertionError expected) {
            System.out.println("The known bug " + name + " still shows: " + expected.getMessage());
            return;
        } catch (Exception other) {
            throw new IllegalStateException("the test of " + name + " failed for another reason", other);
        }
        throw new AssertionError("The known bug "
                + name
                + " no longer shows. Take the mark off its test, and the bug out of"
                + " docs/known-issues.md.");
    }
}
