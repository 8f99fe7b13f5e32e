package io.cleave.lab.os;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks another JVM about its heap, through the JDK's jcmd. */
public final class Heaps {
    private static final Pattern TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

    private Heaps() {}

    /** The size of its reachable objects, or 0 without jcmd or an answer. */
    public static double liveMib(long pid) {
        String jcmd = Path.of(Programs.java()).resolveSibling("jcmd").toString();
        try {
            Process asking = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            Matcher total =
                    TOTAL.matcher(new String(asking.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1));
            return total.find() ? Long.parseLong(total.group(1)) / 1048576.0 : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}
