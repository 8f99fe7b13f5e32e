package io.cleave.server.kafka.topic;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.core.access.Permission;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks a token's scope for requests that may give a topic by its id. Only the topic's owner knows the name, so a request
 * from a limited token waits for that the first time. An id never gets another name, so the answer is kept. Thread-safe.
 */
public final class TopicAuthorizer {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);
    private static final int HEAP_SHARE = 64;
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final TopicDirectory directory;
    private final Cache<TopicId, String> names = CacheBuilder.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_SHARE)
            .<TopicId, String>weigher((id, name) -> ENTRY_OVERHEAD_BYTES + name.length())
            .build();

    public TopicAuthorizer(TopicDirectory directory) {
        this.directory = directory;
    }

    /** What one request may do with the partitions that it names. */
    public static final class Decisions {
        private final KafkaRequest request;
        private final Permission permission;

        /** These two are by a topic's partition 0, as its id gives it. */
        private final Map<PartitionRef, String> names;

        private final Map<PartitionRef, Refusal> unnamed;

        private Decisions(
                KafkaRequest request,
                Permission permission,
                Map<PartitionRef, String> names,
                Map<PartitionRef, Refusal> unnamed) {
            this.request = request;
            this.permission = permission;
            this.names = names;
            this.unnamed = unnamed;
        }

        /** False if some owner didn't say what its topic is called. */
        public boolean isComplete() {
            return !unnamed.containsValue(Refusal.NOT_OWNER);
        }

        /** Null if such a partition can exist, and the client may do this with it. */
        public @Nullable Refusal refusalOf(PartitionRef partition) {
            Refusal impossible = Refusal.of(partition);
            if (impossible != null || !request.access().isLimited()) {
                return impossible;
            }
            if (matchesNoTopic(partition)) {
                // Anybody can work out a name's hash, and the owner would say whether some topic has it.
                // It would also end a fetch's wait whenever that topic is written.
                boolean asksWhyNotCreated = partition.life() == TopicId.NO_LIFE && permission == Permission.WRITE;
                return asksWhyNotCreated ? null : Refusal.NO_SUCH_TOPIC.wordedFor(partition);
            }
            String name = partition.hasName() ? partition.topic() : names.get(partition.sibling(0));
            if (name == null) {
                return unnamed.getOrDefault(partition.sibling(0), Refusal.NOT_OWNER)
                        .wordedFor(partition);
            }
            return request.access().may(permission, name) ? null : Refusal.NOT_AUTHORIZED;
        }
    }

    /** Always succeeds, and has done so already unless an id is new to this node. */
    public CompletableFuture<Decisions> decide(
            KafkaRequest request, Permission permission, Collection<PartitionRef> partitions) {
        Decisions decisions = new Decisions(request, permission, new HashMap<>(), new HashMap<>());
        Map<PartitionRef, TopicOrder> lookups = new LinkedHashMap<>();
        for (PartitionRef partition : partitions) {
            if (request.access().isLimited()
                    && !partition.hasName()
                    && Refusal.of(partition) == null
                    && !matchesNoTopic(partition)) {
                String known = names.getIfPresent(partition.topicId());
                if (known != null) {
                    decisions.names.put(partition.sibling(0), known);
                } else {
                    // The partition's own owner, which is most likely this node, and not that of partition 0.
                    lookups.putIfAbsent(partition.sibling(0), TopicOrder.of(TopicAction.CHECK, partition));
                }
            }
        }
        if (lookups.isEmpty()) {
            return CompletableFuture.completedFuture(decisions);
        }
        return directory.submit(List.copyOf(lookups.values()), LOOKUP_TIMEOUT).thenApply(results -> {
            Iterator<TopicResult> each = results.iterator();
            lookups.keySet().forEach(topic -> learn(topic, each.next(), decisions));
            return decisions;
        });
    }

    private void learn(PartitionRef topic, TopicResult result, Decisions decisions) {
        TopicInfo found = result.topic();
        if (found != null) {
            names.put(topic.topicId(), found.name());
            decisions.names.put(topic, found.name());
        } else {
            decisions.unnamed.put(topic, result.isDecided() ? Refusal.NO_SUCH_TOPIC : Refusal.NOT_OWNER);
        }
    }

    /** Such an id is given out for a topic that couldn't be created, so that its owner can tell an append why. */
    private static boolean matchesNoTopic(PartitionRef partition) {
        return !partition.hasName() && (partition.life() == TopicId.NO_LIFE || partition.life() == TopicId.TWIN_LIFE);
    }
}
