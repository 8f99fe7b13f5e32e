package io.cleave.server.util;

import io.cleave.common.Secrets;

/** A configuration that can't be used. The message names the key and says what would do. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayPass;

    public ConfigException(String message) {
        this(message, false);
    }

    private ConfigException(String message, boolean mayPass) {
        super(Secrets.hiddenIn(message));
        this.mayPass = mayPass;
    }

    /** For what a wrong setting can cause, but also a passing fault, such as a missing address or a failing disk. */
    public static ConfigException orPassingFault(String message) {
        return new ConfigException(message, true);
    }

    /** Whether another start with the same configuration may work. */
    public boolean mayPass() {
        return mayPass;
    }
}
