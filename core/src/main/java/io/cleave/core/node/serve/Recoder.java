package io.cleave.core.node.serve;

import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a batch its topic's {@code compression.type} if it was compressed in another way, since the topic's readers may know no other.
 * That is done off the node's thread. Later batches for the same partition wait behind it, whatever their codec.
 */
final class Recoder {
    private static final long BYTES_PER_TASK = 1 << 20;
    private static final int MAX_BATCHES_PER_TASK = 64;
    private static final int AS_IT_IS = -1;

    private final NodeEnvironment environment;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Deque<Job> waiting = new ArrayDeque<>();

    /** How many batches each partition has that are neither stored nor refused yet. */
    private final Map<Long, Integer> openByHash = new HashMap<>();

    /** A batch may grow a thousandfold, so no task begins before the last one's batches have been stored. */
    private int unstored;

    private boolean isBusy;

    Recoder(NodeEnvironment environment, RequestHandler handler, TopicStore store) {
        this.environment = environment;
        this.handler = handler;
        this.store = store;
    }

    boolean wants(Append append, @Nullable Topic topic) {
        return codecFor(append, topic) != AS_IT_IS || (!openByHash.isEmpty() && openByHash.containsKey(append.hash()));
    }

    /** It never answers during the call. */
    void add(Append append, @Nullable Topic topic, long ringVersion, Consumer<Appended> answer) {
        openByHash.merge(append.hash(), 1, Integer::sum);
        waiting.add(new Job(append, codecFor(append, topic), ringVersion, answer));
        beginTask();
    }

    void abandon() {
        while (!waiting.isEmpty()) {
            waiting.remove().answer.accept(RequestHandler.REFUSED_APPEND);
        }
    }

    private int codecFor(Append append, @Nullable Topic topic) {
        int wanted = topic == null ? AS_IT_IS : topic.settings().codec();
        return wanted != AS_IT_IS && environment.batches().needsOtherCodecThan(append.batch(), wanted)
                ? wanted
                : AS_IT_IS;
    }

    private void beginTask() {
        if (isBusy || unstored > 0 || waiting.isEmpty()) {
            return;
        }
        isBusy = true;
        List<Job> offered = waiting.stream().limit(MAX_BATCHES_PER_TASK).toList();
        environment.background().execute(() -> {
            List<Append> recoded = new ArrayList<>();
            for (long bytes = 0; bytes < BYTES_PER_TASK && recoded.size() < offered.size(); ) {
                Append next = offered.get(recoded.size()).recoded();
                recoded.add(next);
                bytes += next.batch().remaining();
            }
            environment.mailbox().execute(() -> endTask(recoded));
        });
    }

    private void endTask(List<Append> recoded) {
        // Nothing waits any more if the node has been deposed.
        for (int i = 0; i < recoded.size() && !waiting.isEmpty(); i++) {
            waiting.remove().submit(recoded.get(i));
        }
        isBusy = false;
        beginTask();
    }

    private final class Job {
        private final Append append;
        private final int codec;
        private final long ringVersion;
        private final Consumer<Appended> answer;
        private boolean isOpen = true;

        Job(Append append, int codec, long ringVersion, Consumer<Appended> answer) {
            this.append = append;
            this.codec = codec;
            this.ringVersion = ringVersion;
            this.answer = answer;
        }

        Append recoded() {
            return codec == AS_IT_IS ? append : append.recoded(codec, environment.batches());
        }

        /** As a new request, since the partition may have left meanwhile. */
        void submit(Append recoded) {
            unstored++;
            Consumer<List<Appended>> answerOne = results -> {
                close();
                answer.accept(results.get(0));
            };
            handler.submit(
                    new ClientRequest<>(
                            ringVersion,
                            environment.clock().nanos(),
                            List.of(recoded),
                            RequestHandler.REFUSED_APPEND,
                            answerOne) {
                        @Override
                        long hashOf(Append item) {
                            return item.hash();
                        }

                        @Override
                        Appended serve(Append item, LocalPartition local) {
                            close();
                            return charged(handler.accept(item, store.find(item.partition()), local, this), item);
                        }

                        @Override
                        Appended deposed() {
                            return Appended.without(Outcome.UNKNOWN);
                        }
                    });
        }

        /** A batch that has more than doubled counts against its token's rate as an uncompressed copy does. */
        private Appended charged(Appended result, Append stored) {
            boolean hasDoubled = stored.batch().remaining() > 2 * append.batch().remaining();
            return hasDoubled && result.outcome() == Outcome.OK
                    ? result.copiedWith(Math.max(1, result.addedByCopies()))
                    : result;
        }

        private void close() {
            if (isOpen) {
                isOpen = false;
                openByHash.computeIfPresent(append.hash(), (hash, open) -> open == 1 ? null : open - 1);
                unstored--;
                beginTask();
            }
        }
    }
}
