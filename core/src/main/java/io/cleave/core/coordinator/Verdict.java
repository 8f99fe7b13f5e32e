package io.cleave.core.coordinator;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the policy makes of one partition or pair of neighbours.
 *
 * @param request what to do about it, or null for nothing
 */
record Verdict(String why, Request.@Nullable Start request) {
    static Verdict nothing(String why) {
        return new Verdict(why, null);
    }

    static String rate(double appendsPerSecond) {
        return String.format(Locale.ROOT, "%,.0f appends/s", appendsPerSecond);
    }
}
