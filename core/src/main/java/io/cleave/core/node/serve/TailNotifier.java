package io.cleave.core.node.serve;

import io.cleave.core.log.OwnLog;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Shows live readers their topics as each log entry leaves them, the moment that entry is durable. They needn't come
 * and look, and so don't wait for the entries that were begun meanwhile.
 */
final class TailNotifier {
private static final boolean TAIL = Boolean.getBoolean("x.tail");
    private final OwnLog log;
    private final Broker.Watcher watcher;

    private Map<PartitionRef, TopicStateResult> ofEntry = Map.of();
    private long entry = -1;

    TailNotifier(OwnLog log, Broker.Watcher watcher) {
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
            Map<PartitionRef, TopicStateResult> results = new LinkedHashMap<>();
            ofEntry = results;
 if (TAIL) { log.hurry(); }
            log.afterDurable(() -> watcher.durable(results));
        }
        boolean gone = topic.isDeleted() || topic.partitioning().deleting();
        ofEntry.put(topic.ref(), gone ? RequestHandler.MISSING : new TopicStateResult(Outcome.OK, topic.view()));
    }
}
