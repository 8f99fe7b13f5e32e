package io.cleave.core.node;

import io.cleave.core.log.OwnLog;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.Topic;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Shows live readers their topics as each log entry leaves them, the moment that entry is durable. They needn't come
 * and look, and so don't wait for the entries that were begun meanwhile.
 */
final class News {
    private final OwnLog log;
    private final Broker.Watcher watcher;

    private Map<String, Sighting> ofEntry = Map.of();
    private long entry = -1;

    News(OwnLog log, Broker.Watcher watcher) {
        this.log = log;
        this.watcher = watcher;
    }

    /** The change must be in the open entry. Readers hear of it before whoever made it is answered. */
    void changed(Topic topic) {
        if (!watcher.changed(topic.hash())) {
            return;
        }
        if (entry != log.entriesCut()) {
            entry = log.entriesCut();
            Map<String, Sighting> sightings = new LinkedHashMap<>();
            ofEntry = sightings;
            log.afterDurable(() -> watcher.durable(sightings));
        }
        ofEntry.put(topic.name(), topic.isDeleted() ? Desk.MISSING : new Sighting(Outcome.OK, topic.view()));
    }
}
