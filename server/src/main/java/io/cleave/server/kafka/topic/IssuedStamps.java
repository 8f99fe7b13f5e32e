package io.cleave.server.kafka.topic;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that a controller has given. A stamp is random, so that it tells a tenant nothing of others' deletions, and
 * means nothing to another controller. When there are too many, the token that has the most loses one. Thread-safe.
 */
final class IssuedStamps {
    private final int max;

    /** In each, the least recently used comes first. None is empty. */
    private final Map<String, Map<Long, Caller>> byToken = new HashMap<>();

    private int count;

    IssuedStamps(int max) {
        this.max = max;
    }

    synchronized long issue(String token, Caller standsFor) {
        long stamp = ThreadLocalRandom.current().nextLong();
        Map<Long, Caller> own = byToken.computeIfAbsent(token, first -> new LinkedHashMap<>(2, 0.75f, true));
        if (own.put(stamp, standsFor) == null && ++count > max) {
            var most = Collections.max(
                    byToken.entrySet(),
                    Comparator.comparingInt(each -> each.getValue().size()));
            Map<Long, Caller> stamps = most.getValue();
            stamps.remove(stamps.keySet().iterator().next());
            count--;
            if (stamps.isEmpty()) {
                byToken.remove(most.getKey());
            }
        }
        return stamp;
    }

    synchronized @Nullable Caller find(String token, long stamp) {
        return byToken.getOrDefault(token, Map.of()).get(stamp);
    }
}
