package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.sim.TransactionHistory.Story;
import io.cleave.core.sim.TransactionHistory.Write;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One run of a transactional producer, which behaves as Kafka's clients do. */
final class TransactionalWriter {
    private static final int STEADY_TIMEOUT_MS = 3_600_000;

    private final TransactionClients all;
    private final World world;
    private final String id;
    private final boolean isOld;

    /** A steady one is neither replaced nor slow, so no fault may make one of its transactions fail. */
    private final boolean isSteady;

    private final long client;
    private final TransactionLink link;
    private final List<TransactionLink> appending = new ArrayList<>();
    private final Map<String, Integer> sequences = new HashMap<>();
    private ProducerEpoch producer = ProducerEpoch.NONE;
    private boolean hasSuccessor;
    private boolean isFenced;
    private int unanswered;

    TransactionalWriter(TransactionClients all, String id, boolean isOld, boolean isSteady, Runnable fencePredecessor) {
        this.all = all;
        this.id = id;
        this.isOld = isOld;
        this.isSteady = isSteady;
        world = all.cluster.world;
        client = world.random.nextLong();
        link = new TransactionLink(all.cluster, client);
        all.writers++;
        init(() -> {
            fencePredecessor.run();
            begin();
        });
    }

    private void init(Runnable then) {
        ask(
                new TransactionRequest.Init(
                        id, producer, isSteady ? STEADY_TIMEOUT_MS : (int) world.between(300, 5000)),
                then);
    }

    private void begin() {
        if (!all.isRunning) {
            all.writers--;
            return;
        }
        if (!isSteady && world.chance(0.1)) {
            world.after(world.between(1, 200 * MS), this::startSuccessor);
        }
        Story story = all.history.begin(id);
        story.hasOffsets = world.chance(all.breadth);
        List<String> topics =
                all.topics.stream().filter(topic -> world.chance(all.breadth)).toList();
        List<Participant> participants = new ArrayList<>(topics.stream()
                .map(topic -> Participant.of(PartitionRef.named(topic)))
                .toList());
        if (story.hasOffsets) {
            participants.add(Participant.group(all.group, GroupIds.hash(all.group)));
        }
        if (participants.isEmpty()) {
            begin();
        } else if (isOld && world.chance(all.abortChance / 2)) {
            addAndAbortAtOnce(participants);
        } else if (isOld) {
            ask(new TransactionRequest.Add(id, producer, participants), () -> write(story, topics));
        } else {
            write(story, topics);
        }
    }

    /** As librdkafka does. If either is refused or unanswered, it repeats only the abort, and may then find nothing open. */
    private void addAndAbortAtOnce(List<Participant> participants) {
        var add = new TransactionRequest.Add(id, producer, participants);
        var abort = new TransactionRequest.End(id, producer, false, false);
        link.insist(
                TransactionalIds.hash(id),
                (node, attempt, answer) -> putting(add)
                        .put(
                                node,
                                attempt,
                                added -> node.after(
                                        world.between(1, 500 * MS),
                                        () -> putting(abort).put(node, attempt, answer))),
                putting(abort),
                TransactionalWriter::isRetriable,
                told -> begin());
    }

    private void write(Story story, List<String> topics) {
        unanswered = topics.size() + (story.hasOffsets ? 1 : 0);
        boolean[] isOver = {false};
        Consumer<Boolean> written = isStored -> {
            if (!isOver[0] && (!isStored || --unanswered == 0)) {
                isOver[0] = true;
                end(story, isStored);
            }
        };
        for (String topic : topics) {
            TransactionLink own = new TransactionLink(all.cluster, client);
            appending.add(own);
            append(own, story, topic, written);
        }
        if (story.hasOffsets) {
            commitOffsets(story, written);
        }
        if (world.chance(all.abortChance / 2)) {
            world.after(world.between(1, 100 * MS), () -> written.accept(false));
        }
    }

    private void append(TransactionLink own, Story story, String topic, Consumer<Boolean> written) {
        Write write = new Write(producer.id(), story.number, story.topicsOfWrites.size());
        story.topicsOfWrites.put(write, topic);
        Append append = new Append(
                        topic,
                        TopicNames.hash(topic),
                        producer.id(),
                        producer.epoch(),
                        sequences.merge(topic, 1, Integer::sum) - 1,
                        1,
                        0,
                        write.encode())
                .in(new ProducerTransaction(id, !isOld));
        own.<Outcome>insist(
                append.hash(),
                (node, attempt, answer) -> node.callNow(broker -> broker.append(
                        Broker.NO_RING,
                        List.of(append),
                        results -> answer.accept(Optional.of(results.get(0).outcome())))),
                outcome -> outcome == Outcome.NOT_OWNER || outcome == Outcome.UNKNOWN,
                outcome -> {
                    if (outcome == Outcome.OK && world.chance(0.3)) {
                        append(own, story, topic, written);
                    } else {
                        written.accept(hasSucceeded(write, outcome, Outcome.OK));
                    }
                });
    }

    private void commitOffsets(Story story, Consumer<Boolean> written) {
        var commit = new GroupRequest.CommitInTransaction(
                all.group,
                GroupRequest.Sender.NO_MEMBER,
                story.offsets(),
                new ProducerTransaction(id, !isOld),
                producer.id(),
                producer.epoch());
        link.<GroupError>insist(
                GroupIds.hash(all.group),
                (node, attempt, answer) ->
                        node.change(Broker.NO_RING, new ClientsChange<>(commit, attempt, Map.of()), answer),
                error -> error == GroupError.NOT_COORDINATOR || error == GroupError.COORDINATOR_NOT_AVAILABLE,
                error -> written.accept(hasSucceeded(commit, error, GroupError.NONE)));
    }

    /** Under the old protocol, a producer that has given a write up needs a new epoch before it goes on. */
    private void end(Story story, boolean isWhole) {
        appending.forEach(TransactionLink::reconnect);
        appending.clear();
        if (!isWhole) {
            link.reconnect();
        }
        world.after(!isSteady && world.chance(0.1) ? world.between(100 * MS, 3 * SECOND) : 0, () -> {
            boolean commits = isWhole && !world.chance(all.abortChance);
            story.mayCommit = commits && !isFenced;
            Runnable next = () -> world.after(world.between(1, all.gap), this::begin);
            ask(new TransactionRequest.End(id, producer, commits, !isOld), () -> {
                all.history.learn(story, commits, "its producer");
                if (isOld && !isWhole) {
                    init(next);
                } else {
                    next.run();
                }
            });
        });
    }

    private void ask(TransactionRequest request, Runnable then) {
        link.insist(TransactionalIds.hash(id), putting(request), TransactionalWriter::isRetriable, told -> {
            if (!hasSucceeded(request, told.error(), TransactionError.NONE)) {
                startSuccessor();
                all.writers--;
                return;
            }
            if ((!isOld || request instanceof TransactionRequest.Init)
                    && !told.producer().equals(producer)) {
                producer = told.producer();
                sequences.clear();
            }
            then.run();
        });
    }

    private TransactionLink.Request<TransactionRequest.Answer> putting(TransactionRequest request) {
        return (node, attempt, answer) -> node.transactors()
                .transact(Broker.NO_RING, request, attempt, bytes -> {}, told -> {
                    world.trace(() -> "%s answers %s to %s".formatted(node, told, request));
                    answer.accept(Optional.of(told).filter(each -> each.error() != TransactionError.LATE));
                });
    }

    private static boolean isRetriable(TransactionRequest.Answer told) {
        return told.error() == TransactionError.NOT_COORDINATOR
                || told.error() == TransactionError.CONCURRENT_TRANSACTIONS;
    }

    private <E> boolean hasSucceeded(Object request, E answer, E success) {
        world.trace(() -> "%s is told %s of %s".formatted(id, answer, request));
        world.require(
                !isSteady || answer.equals(success),
                () -> "a steady producer was told %s of %s".formatted(answer, request));
        return answer.equals(success);
    }

    private void startSuccessor() {
        if (!hasSuccessor && all.isRunning) {
            hasSuccessor = true;
            var unused = new TransactionalWriter(all, id, world.chance(0.5), false, () -> isFenced = true);
        }
    }
}
