package io.cleave.cli.mirror;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Config;

/** Which of its records a topic keeps, by its own settings or its cluster's. A limit that it lacks is the largest number. */
record Keeping(boolean compacts, long ms, long bytes) {
    static Keeping in(Config settings) {
        String policy = settings.get("cleanup.policy").value();
        boolean deletes = policy.contains("delete");
        return new Keeping(
                policy.contains("compact"),
                limit(settings, "retention.ms", deletes),
                limit(settings, "retention.bytes", deletes));
    }

    /** The settings by which it would lose records that the original keeps. */
    List<String> shortOf(Keeping original) {
        List<String> settings = new ArrayList<>();
        if (compacts != original.compacts) {
            settings.add("cleanup.policy");
        }
        if (ms < original.ms) {
            settings.add("retention.ms");
        }
        if (bytes < original.bytes) {
            settings.add("retention.bytes");
        }
        return settings;
    }

    boolean mayHaveExpired(long timestamp) {
        return bytes < Long.MAX_VALUE || System.currentTimeMillis() - timestamp >= ms;
    }

    private static long limit(Config settings, String name, boolean applies) {
        long limit = Long.parseLong(settings.get(name).value());
        return applies && limit >= 0 ? limit : Long.MAX_VALUE;
    }
}
