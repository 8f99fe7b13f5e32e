package io.cleave.server.process;

import java.security.Security;
import java.util.Locale;

/** What every program of Cleave's changes in its JVM, before it does anything else. */
public final class JvmDefaults {
    private JvmDefaults() {}

    public static void apply() {
        // Some languages have other digits, and many a decimal comma. Files' names and scripts can't use those.
        Locale.setDefault(Locale.ROOT);
        // The JVM would keep an answer for 30 s and a failure for 10, whatever the name server says. Names move with
        // pods.
        System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }
}
