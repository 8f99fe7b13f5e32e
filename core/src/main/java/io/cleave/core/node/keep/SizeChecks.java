package io.cleave.core.node.keep;

import io.cleave.core.Bugs;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Extent;
import io.cleave.core.node.serve.TopicTrimmer;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.BackwardMeasure;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.SizeSearch;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures in the background what a topic's metadata can't tell: where its size limit ends, and how much of its archive is deleted. */
final class SizeChecks {
    private static final int MOST_AT_ONCE = 16;
    private static final long PAUSE_AFTER_FAILURE_NANOS = Duration.ofSeconds(2).toNanos();

    /** So many of the bytes under this root lie before that start. */
    private record Deleted(Extent root, long start, long bytes) {}

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicTrimmer trimmer;
    private final Executor worker;
    private final Set<Long> waiting = new LinkedHashSet<>();
    private final Set<Long> running = new HashSet<>();
    private final Map<Long, Long> failedAtNanos = new HashMap<>();
    private final Map<Long, Deleted> deleted = new HashMap<>();

    SizeChecks(OwnerState state, NodeEnvironment environment, TopicTrimmer trimmer, Executor worker) {
        this.state = state;
        this.environment = environment;
        this.trimmer = trimmer;
        this.worker = worker;
    }

    void lookAt(Topic topic) {
        if ((needsSearch(topic) || hasUnmeasuredDeletion(topic))
                && !running.contains(topic.hash())
                && !failedAtNanos.containsKey(topic.hash())) {
            waiting.add(topic.hash());
            startSome();
        }
    }

    /** About how many live bytes the topic keeps from expiry. */
    long keptBytesOf(Topic topic) {
        Deleted known = deletedOf(topic);
        return topic.keptBytes() - (known == null ? 0 : known.bytes());
    }

    void patrolHasEnded(long nowNanos) {
        failedAtNanos.values().removeIf(then -> nowNanos - then >= PAUSE_AFTER_FAILURE_NANOS);
        deleted.keySet().removeIf(hash -> {
            Topic topic = state.served(hash);
            return topic == null || deletedOf(topic) == null;
        });
    }

    private boolean needsSearch(Topic topic) {
        return SizeSearch.isDue(topic) && trimmer.mayTrim(topic);
    }

    /** One block is too little to matter. */
    private boolean hasUnmeasuredDeletion(Topic topic) {
        Extent root = rootOf(topic);
        Deleted known = deletedOf(topic);
        return root != null && root.level() > Extent.BLOCK && topic.heldFrom() > (known == null ? 0 : known.start());
    }

    private @Nullable Deleted deletedOf(Topic topic) {
        Deleted known = deleted.isEmpty() ? null : deleted.get(topic.hash());
        return known != null && known.root().equals(rootOf(topic)) ? known : null;
    }

    private static @Nullable Extent rootOf(Topic topic) {
        Archive archive = topic.archive();
        return archive == null ? null : archive.root();
    }

    private void startSome() {
        while (!waiting.isEmpty() && running.size() < MOST_AT_ONCE) {
            Long hash = waiting.iterator().next();
            waiting.remove(hash);
            Topic topic = state.served(hash);
            if (topic != null && needsSearch(topic)) {
                SizeSearch search = new SizeSearch(topic);
                start(
                        topic,
                        () -> search.run(environment.logs(), worker),
                        found -> trimmer.applySize(topic, search, found));
            } else if (topic != null && hasUnmeasuredDeletion(topic)) {
                KeptView view = topic.keptView();
                Extent root = Objects.requireNonNull(rootOf(topic));
                start(
                        topic,
                        new BackwardMeasure(view, view.tailStart(), Long.MAX_VALUE, environment.logs(), worker)::run,
                        live -> deleted.put(
                                hash, new Deleted(root, view.deletedBefore(), root.bytes() - live.bytes())));
            }
        }
    }

    private void start(
            Topic topic,
            Supplier<CompletableFuture<BackwardMeasure.Result>> measure,
            Consumer<BackwardMeasure.Result> use) {
        topic.hold();
        running.add(topic.hash());
        state.log.afterDurable(() -> {
            var unused = measure.get()
                    .whenComplete(Bugs.guarded((found, failure) -> environment
                            .mailbox()
                            .execute(() -> {
                                running.remove(topic.hash());
                                if (failure != null) {
                                    failedAtNanos.put(
                                            topic.hash(), environment.clock().nanos());
                                } else if (topic.equals(state.served(topic.hash()))) {
                                    use.accept(found);
                                }
                                state.topics.release(topic);
                                startSome();
                            })));
        });
    }
}
