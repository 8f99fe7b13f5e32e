package io.cleave.cli;

/** What a script can tell from a command's exit. {@code cleave --help} lists them. */
final class ExitCodes {
    static final int OK = 0;
    static final int REFUSED = 1;
    static final int UNREACHABLE = 4;
    static final int DEGRADED = 10;
    static final int NOT_SERVING = 11;

    private ExitCodes() {}
}
