package io.cleave.core.coordinator.request;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the policy makes of one partition or pair of neighbours.
 *
 * @param request what to do about it, or null for nothing
 */
public record PolicyVerdict(String why, OperatorRequest.@Nullable Start request) {
    public static PolicyVerdict nothing(String why) {
        return new PolicyVerdict(why, null);
    }

    public static String rate(double heat) {
        return String.format(Locale.ROOT, "a load of %,.0f", heat);
    }
}
