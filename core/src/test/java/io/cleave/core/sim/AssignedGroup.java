package io.cleave.core.sim;

import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Survey;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A group of the consumer protocol, with the part that a node's Kafka side plays in it. No partition may ever have two readers. */
final class AssignedGroup {
    final Cluster cluster;
    final String id;
    final List<String> topics;
    final List<AssignedMember> members = new ArrayList<>();

    /** How often a member leaves, restarts, rejoins or changes its subscription. */
    double changeChance;

    private final World world;
    private final Map<OffsetKey, AssignedMember> readers = new HashMap<>();
    private final Map<Long, String> namesByHash = new HashMap<>();
    private final Set<TopicId> lives = new HashSet<>();
    private final Set<TopicId> ended = new HashSet<>();
    private int changesOfReader;

    AssignedGroup(Cluster cluster, String id, List<String> topics, int size) {
        this.cluster = cluster;
        this.id = id;
        this.topics = topics;
        world = cluster.world;
        topics.forEach(topic -> namesByHash.put(TopicNames.hash(topic), topic));
        IntStream.range(0, size).forEach(index -> members.add(new AssignedMember(this, index)));
    }

    int changesOfReader() {
        return changesOfReader;
    }

    OffsetKey keyOf(TopicId topic, int partition) {
        return new OffsetKey(Objects.requireNonNull(namesByHash.get(topic.nameHash())), partition);
    }

    @Nullable
    AssignedMember readerOf(OffsetKey key) {
        return readers.get(key);
    }

    boolean hasNotEnded(TopicId topic) {
        return !ended.contains(topic);
    }

    void begins(AssignedMember member, OffsetKey key) {
        AssignedMember other = readers.put(key, member);
        world.require(other == null, () -> "%s and %s both read %s".formatted(other, member, key));
        changesOfReader++;
    }

    void stops(OffsetKey key) {
        readers.remove(key);
        changesOfReader++;
    }

    /** For topics that have stopped changing. Every partition that somebody wants must get a reader, and that must commit. */
    void awaitWork() {
        Map<String, TopicInfo> existing = new LinkedHashMap<>();
        InsistentClient client = new InsistentClient(cluster);
        topics.forEach(topic -> check(client, topic, found -> {
            if (found.outcome() == Outcome.OK) {
                existing.put(topic, found.found());
            }
        }));
        client.awaitAnswers();
        int[] commits = members.stream().mapToInt(AssignedMember::commits).toArray();
        cluster.await(
                "group " + id + " reads all its partitions",
                () -> members.stream().allMatch(member -> member.isAtRestWith(existing))
                        && existing.values().stream().allMatch(this::isReadIfWanted)
                        && IntStream.range(0, commits.length)
                                .allMatch(i -> !readers.containsValue(members.get(i))
                                        || members.get(i).commits() > commits[i]),
                4 * Cluster.RECOVERY_BOUND);
    }

    /** For topics that go on changing. */
    void awaitCommits() {
        int before = members.stream().mapToInt(AssignedMember::commits).sum();
        cluster.await(
                "group " + id + " commits",
                () -> members.stream().mapToInt(AssignedMember::commits).sum() > before
                        || members.stream().noneMatch(member -> topics.stream().anyMatch(member::wants)),
                4 * Cluster.RECOVERY_BOUND);
    }

    /** Its members fall silent, and no answer counts any more. */
    void stop() {
        members.forEach(AssignedMember::stop);
    }

    /** A pattern is a prefix here. Some findings are lost, late or partial. */
    void carryOut(NodeHost node, Survey survey) {
        var findings =
                new Survey.Findings(id, survey.ticket(), new HashMap<>(), new HashSet<>(), new HashMap<>(), Set.of());
        InsistentClient client = new InsistentClient(cluster);
        List<TopicId> earlier = List.copyOf(lives);
        boolean isPartial = cluster.nemesis.isAtWork() && world.chance(0.2);
        int[] open = {topics.size()};
        topics.forEach(topic -> check(client, topic, found -> {
            noteLives(topic, found, earlier);
            if (found.outcome() == Outcome.OK && !(isPartial && world.chance(0.5))) {
                findings.existing().put(topic, found.found());
            } else if (found.outcome() == Outcome.NO_SUCH_TOPIC) {
                findings.missing().add(topic);
            }
            if (--open[0] == 0) {
                if (!isPartial) {
                    match(survey, findings);
                }
                node.coordinate(0, findings, error -> {});
                world.after(
                        world.between(World.MS, 8 * World.SECOND),
                        () -> cluster.hostOf(cluster.store
                                        .table()
                                        .partitionOf(GroupIds.hash(id))
                                        .owner())
                                .coordinate(0, findings, error -> {}));
            }
        }));
    }

    /** @param earlier those that were known before the question was asked */
    private void noteLives(String topic, TopicResult found, List<TopicId> earlier) {
        TopicId present = found.outcome() == Outcome.OK ? found.found().id() : new TopicId(0, TopicId.NO_LIFE);
        lives.add(present);
        earlier.stream()
                .filter(life -> life.nameHash() == TopicNames.hash(topic) && !life.equals(present))
                .forEach(ended::add);
    }

    private void match(Survey survey, Survey.Findings findings) {
        survey.subscriptions().forEach((number, subscription) -> {
            if (!subscription.pattern().isEmpty()) {
                Set<String> matches = new LinkedHashSet<>(topics);
                matches.removeIf(topic -> !topic.startsWith(subscription.pattern())
                        || !findings.existing().containsKey(topic));
                findings.matches().put(number, matches);
            }
        });
    }

    private boolean isReadIfWanted(TopicInfo topic) {
        return members.stream().noneMatch(member -> member.wants(topic.name()))
                || IntStream.range(0, topic.partitions())
                        .allMatch(index -> readers.containsKey(new OffsetKey(topic.name(), index)));
    }

    private static void check(InsistentClient client, String topic, Consumer<TopicResult> answer) {
        client.order(
                TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic)),
                Set.of(Outcome.OK, Outcome.NO_SUCH_TOPIC),
                answer);
    }
}
