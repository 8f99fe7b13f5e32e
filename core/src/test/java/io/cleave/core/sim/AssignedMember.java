package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.ConsumerBeat;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A member of an {@link AssignedGroup}, which behaves as Kafka's clients do. It takes its time over each assignment and sends heartbeats
 * meanwhile. It says what it reads only once that is done, or after an error. The network holds some of its requests up.
 */
final class AssignedMember {
    /** Faults may cut it off for a whole run, and its partitions would then rightly go to others. */
    private static final GroupMember.Client CLIENT = new GroupMember.Client("client", "host", 3_600_000, 3_600_000);

    private record GivenUp(Sender sender, OffsetKey key) {}

    private final AssignedGroup group;
    private final World world;
    private final TransactionLink link;
    private final String instance;
    private final List<GivenUp> givenUp = new ArrayList<>();
    private final Map<OffsetKey, TopicId> reading = new LinkedHashMap<>();
    private Map<OffsetKey, TopicId> told = Map.of();
    private Map<OffsetKey, TopicId> applied = Map.of();
    private List<String> names;
    private String pattern = "";
    private String id;
    private int epoch;
    private boolean isStopped;
    private boolean isApplying;
    private boolean owesReport;
    private boolean owesEverything = true;

    /** Counts the times that it has dropped everything, which ends what was under way. */
    private int session;

    private int commits;

    AssignedMember(AssignedGroup group, int index) {
        this.group = group;
        world = group.cluster.world;
        link = new TransactionLink(group.cluster, world.random.nextLong());
        instance = index % 2 == 0 ? "" : "instance-" + index;
        id = newId();
        names = group.topics.stream().sorted().toList();
        world.after(world.between(MS, 500 * MS), this::act);
    }

    int commits() {
        return commits;
    }

    void stop() {
        isStopped = true;
        link.reconnect();
    }

    boolean wants(String topic) {
        return names.contains(topic) || (!pattern.isEmpty() && topic.startsWith(pattern));
    }

    boolean isAtRestWith(Map<String, TopicInfo> existing) {
        return epoch > 0
                && !isApplying
                && reading.entrySet().stream().allMatch(each -> {
                    TopicInfo topic = existing.get(each.getKey().topic());
                    return topic != null && topic.id().equals(each.getValue()) && wants(topic.name());
                });
    }

    @Override
    public String toString() {
        return id + " in epoch " + epoch;
    }

    private void act() {
        if (isStopped) {
            return;
        }
        if (epoch > 0 && world.chance(group.changeChance)) {
            change();
        } else if (!reading.isEmpty() && world.chance(0.2)) {
            commit();
        } else {
            commitWhatIsGivenUp();
            beat();
        }
    }

    private void later() {
        world.after(world.between(MS, 300 * MS), this::act);
    }

    private void change() {
        switch (world.random.nextInt(4)) {
            case 0 -> {
                names = group.topics.stream()
                        .filter(topic -> world.chance(0.6))
                        .sorted()
                        .toList();
                pattern = world.chance(0.3) ? world.any(group.topics).substring(0, 3) : "";
                owesEverything = true;
                beat();
            }
            case 1 -> {
                // As librdkafka does when it has heard nothing for a session's length.
                dropEverything();
                beat();
            }
            default -> {
                int how = instance.isEmpty() || world.chance(0.3) ? ConsumerBeat.LEAVE : ConsumerBeat.LEAVE_FOR_A_WHILE;
                dropEverything();
                ConsumerBeat leave = beatOf(how, false, false);
                ask(leave, leave, answer -> {
                    id = world.chance(0.5) ? id : newId();
                    later();
                });
            }
        }
    }

    private void dropEverything() {
        List.copyOf(reading.keySet()).forEach(this::drop);
        told = Map.of();
        applied = Map.of();
        isApplying = false;
        owesEverything = true;
        epoch = ConsumerBeat.JOIN;
        session++;
    }

    private void beat() {
        ConsumerBeat first = beatOf(epoch, owesEverything, owesReport);
        owesEverything = false;
        owesReport = false;
        ask(first, beatOf(epoch, true, true), answer -> {
            if (answer.error() == GroupError.COORDINATOR_NOT_AVAILABLE) {
                owesEverything = true;
            } else {
                world.require(answer.error() == GroupError.NONE, () -> this + " was told " + answer);
                epoch = answer.epoch();
                Optional.ofNullable(answer.assignment()).ifPresent(this::receive);
            }
            later();
        });
    }

    private ConsumerBeat beatOf(int withEpoch, boolean isFull, boolean reports) {
        Map<TopicId, Set<Integer>> owned = new HashMap<>();
        applied.forEach((key, topic) ->
                owned.computeIfAbsent(topic, absent -> new HashSet<>()).add(key.partition()));
        return new ConsumerBeat(
                group.id,
                new Sender(id, instance, withEpoch),
                CLIENT,
                isFull ? names : null,
                isFull ? pattern : null,
                List.of(""),
                null,
                isFull || reports ? owned : null);
    }

    private void ask(ConsumerBeat beat, ConsumerBeat repeat, Consumer<ConsumerBeat.Answer> then) {
        link.insist(
                GroupIds.hash(group.id),
                putting(beat),
                putting(repeat),
                answer -> answer.error() == GroupError.NOT_COORDINATOR,
                then);
    }

    private TransactionLink.Request<ConsumerBeat.Answer> putting(ConsumerBeat beat) {
        return (node, attempt, heard) ->
                node.change(Broker.NO_RING, new ClientsChange<>(beat, attempt, Map.of()), answer -> {
                    world.trace(() -> "%s answers %s to %s".formatted(node, answer, beat));
                    answer.map(ConsumerBeat.Answer::survey).ifPresent(survey -> group.carryOut(node, survey));
                    heard.accept(answer);
                });
    }

    private void receive(Map<TopicId, List<Integer>> assignment) {
        Map<OffsetKey, TopicId> next = new LinkedHashMap<>();
        assignment.forEach((topic, indexes) -> indexes.forEach(index -> next.put(group.keyOf(topic, index), topic)));
        told = next;
        applyIfDue();
    }

    /** Like librdkafka, it doesn't confirm an assignment that is the same as its last. */
    private void applyIfDue() {
        if (isApplying || told.equals(applied)) {
            return;
        }
        isApplying = true;
        Map<OffsetKey, TopicId> next = told;
        int own = session;
        world.after(world.between(MS, world.chance(0.3) ? 2000 * MS : 100 * MS), () -> {
            if (session == own) {
                apply(next);
            }
        });
    }

    private void apply(Map<OffsetKey, TopicId> next) {
        List.copyOf(reading.keySet()).stream()
                .filter(key -> !reading.getOrDefault(key, new TopicId(0, 0)).equals(next.get(key)))
                .forEach(this::drop);
        // It can't find a topic by its id once that is deleted.
        next.forEach((key, topic) -> {
            if (!reading.containsKey(key) && group.hasNotEnded(topic)) {
                reading.put(key, topic);
                group.begins(this, key);
            }
        });
        applied = next;
        isApplying = false;
        owesReport = true;
        applyIfDue();
    }

    private void drop(OffsetKey key) {
        reading.remove(key);
        group.stops(key);
        givenUp.add(new GivenUp(new Sender(id, instance, epoch), key));
    }

    /** It must be taken, unless the member has let go of the partition by the time of the answer. */
    private void commit() {
        OffsetKey key = world.any(List.copyOf(reading.keySet()));
        var commit = commitOf(new Sender(id, instance, epoch), key);
        link.<GroupError>insist(
                GroupIds.hash(group.id),
                (node, attempt, heard) ->
                        node.change(Broker.NO_RING, new ClientsChange<>(commit, attempt, Map.of()), heard),
                error -> error == GroupError.NOT_COORDINATOR,
                error -> {
                    world.require(
                            error == GroupError.NONE
                                    || error == GroupError.COORDINATOR_NOT_AVAILABLE
                                    || !reading.containsKey(key),
                            () -> "%s reads %s, but its commit got %s".formatted(this, key, error));
                    commits += error == GroupError.NONE ? 1 : 0;
                    later();
                });
    }

    /** As if it had been held up until another member reads the partition. */
    private void commitWhatIsGivenUp() {
        givenUp.removeIf(old -> {
            AssignedMember reader = group.readerOf(old.key());
            if (reader != null && !reader.equals(this)) {
                world.any(group.cluster.nodes)
                        .coordinate(
                                Broker.NO_RING,
                                commitOf(old.sender(), old.key()),
                                error -> world.require(error != GroupError.NONE, () -> "a commit passed for " + old));
            }
            return reader != null;
        });
    }

    private GroupRequest.CommitOffsets commitOf(Sender sender, OffsetKey key) {
        return new GroupRequest.CommitOffsets(group.id, sender, Map.of(key, new CommittedOffset(world.now(), -1, "")));
    }

    private String newId() {
        return "member-%016x".formatted(world.random.nextLong());
    }
}
