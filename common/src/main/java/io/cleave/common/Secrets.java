package io.cleave.common;

import java.util.regex.Pattern;

/** Keeps tokens out of messages that quote what somebody has put in the wrong place. */
public final class Secrets {
    public static final String PREFIX = "cleave1_";

    private static final Pattern SECRET = Pattern.compile(PREFIX + "\\w*");

    private Secrets() {}

    public static String hiddenIn(String message) {
        return SECRET.matcher(message).replaceAll("(a token)");
    }
}
