package io.cleave.core.node.serve;

import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.VoidOffsets;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Member;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Asks topics' owners which of a large group's offsets are {@linkplain VoidOffsets void}, one group at a time. Only an owner's word
 * that a topic is missing drops anything, so a lost answer only leaves offsets for the next pass.
 */
public final class OffsetPruner {
    // As VoidOffsets.fullnessOf counts.
    private static final int HALF_FULL = 8;
    private static final int NEARLY_FULL = 15;

    private static final int TOPICS_AT_ONCE = 1024;
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long REST_NANOS = Duration.ofMinutes(10).toNanos();
    private static final long REST_WHEN_NEARLY_FULL_NANOS =
            Duration.ofSeconds(20).toNanos();

    /** How full a group was when its last pass began, or has been since if that is less. */
    private record Pass(long atNanos, int fullness) {}

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final BiConsumer<Long, List<PutOffset>> drop;
    private final Map<Long, Pass> lastPasses = new HashMap<>();
    private final Set<Long> dueGroups = new LinkedHashSet<>();

    // Of the pass that is under way. Each list has the offsets of one topic.
    private final Queue<List<PutOffset>> unasked = new ArrayDeque<>();
    private final Map<Long, List<List<PutOffset>>> questions = new HashMap<>();
    private long groupHash;
    private long giveUpAtNanos;

    /** @param drop takes a group's hash and those of its offsets whose topics are missing */
    OffsetPruner(OwnerState state, NodeEnvironment environment, BiConsumer<Long, List<PutOffset>> drop) {
        this.state = state;
        this.environment = environment;
        this.drop = drop;
    }

    /** After each of a group's decisions and ticks. */
    void lookAt(Group group) {
        int fullness = VoidOffsets.fullnessOf(group);
        if (fullness < HALF_FULL) {
            if (!lastPasses.isEmpty()) {
                lastPasses.remove(group.hash());
            }
            return;
        }
        long now = environment.clock().nanos();
        Pass last = lastPasses.get(group.hash());
        if (last == null
                || fullness > last.fullness
                || now - last.atNanos >= (fullness >= NEARLY_FULL ? REST_WHEN_NEARLY_FULL_NANOS : REST_NANOS)) {
            dueGroups.add(group.hash());
        } else if (fullness < last.fullness) {
            lastPasses.put(group.hash(), new Pass(last.atNanos, fullness));
        }
    }

    /** Does what is due, and returns when to be called again. */
    long step(long nowNanos) {
        if (!questions.isEmpty() && nowNanos < giveUpAtNanos) {
            return giveUpAtNanos;
        }
        questions.clear();
        if (unasked.isEmpty() && !dueGroups.isEmpty()) {
            beginPass(nowNanos);
        }
        if (unasked.isEmpty()) {
            return dueGroups.isEmpty() ? Long.MAX_VALUE : nowNanos;
        }
        askSome();
        giveUpAtNanos = nowNanos + TIMEOUT_NANOS;
        return giveUpAtNanos;
    }

    private void beginPass(long nowNanos) {
        groupHash = dueGroups.iterator().next();
        dueGroups.remove(groupHash);
        lastPasses.values().removeIf(pass -> nowNanos - pass.atNanos >= REST_NANOS);
        Group group = state.serves(groupHash) ? state.topics.group(groupHash) : null;
        if (group != null) {
            lastPasses.put(groupHash, new Pass(nowNanos, VoidOffsets.fullnessOf(group)));
            unasked.addAll(VoidOffsets.candidatesIn(group).values());
        }
    }

    private void askSome() {
        Map<Integer, List<List<PutOffset>>> byNode = new TreeMap<>();
        for (int i = 0; i < TOPICS_AT_ONCE && !unasked.isEmpty(); i++) {
            List<PutOffset> offsets = unasked.remove();
            int node = state.table().routeOf(topicOf(offsets).hash()).node();
            byNode.computeIfAbsent(node, absent -> new ArrayList<>()).add(offsets);
        }
        byNode.forEach((node, topics) -> {
            Member member = state.table().member(node);
            if (member != null && member.live()) {
                // Answers with negative ids go to the node.
                long id = environment.random().nextLong(Long.MIN_VALUE, 0);
                questions.put(id, topics);
                List<TopicOrder> checks = topics.stream()
                        .map(offsets -> TopicOrder.of(TopicAction.CHECK, topicOf(offsets)))
                        .toList();
                environment.network().send(member.info().peer(), new Directory.Manage(id, checks));
            }
        });
    }

    public void receive(Directory.Managed answer) {
        List<List<PutOffset>> asked = questions.remove(answer.id());
        if (asked == null || asked.size() != answer.results().size()) {
            return;
        }
        List<PutOffset> missing = new ArrayList<>();
        for (int i = 0; i < asked.size(); i++) {
            if (answer.results().get(i).outcome() == Outcome.NO_SUCH_TOPIC) {
                missing.addAll(asked.get(i));
            }
        }
        if (!missing.isEmpty()) {
            drop.accept(groupHash, missing);
        }
    }

    private static PartitionRef topicOf(List<PutOffset> offsets) {
        return PartitionRef.named(offsets.get(0).key().topic());
    }
}
