package io.cleave.core.sim;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Creates, grows, configures and deletes one topic of several partitions over and over. It often begins a change before the last has
 * finished. Whenever it has seen a change finish, it checks every partition that the topic ever had.
 */
final class PartitionChurner {
    static final int MAX_PARTITIONS = 8;

    private static final long POLL = 50 * World.MS;

    private final World world;
    private final Client client;
    private final String topic;

    /** The records that each partition of the present life has acknowledged. */
    private final int[] records = new int[MAX_PARTITIONS];

    private final Set<Long> lives = new HashSet<>();
    private long life = TopicId.NO_LIFE;

    /** 0 while the topic is deleted. */
    private int target;

    private TopicSettings settings = TopicSettings.NONE;
    private final List<TopicOrder> spent = new ArrayList<>();

    /** Asking for it again is answered once every partition has the settings. */
    private TopicOrder lastEdit;

    private boolean changing = true;
    private int checks;

    PartitionChurner(Cluster cluster, String topic) {
        world = cluster.world;
        client = new Client(cluster);
        this.topic = topic;
        lastEdit = TopicOrder.of(TopicAction.CHECK, partition(0));
        new SiblingWatcher(cluster, topic).keepAsking();
        sendOldCopies();
        pauseThenChange();
    }

    void stopChanging() {
        changing = false;
    }

    /** Grows each time that all partitions are found as they should be. */
    int checks() {
        return checks;
    }

    private void pauseThenChange() {
        world.after(world.between(World.MS, 300 * World.MS), this::change);
    }

    private void change() {
        if (!changing || world.chance(0.2)) {
            awaitAndCheck();
        } else if (target == 0) {
            create(world.random.nextInt(1, MAX_PARTITIONS));
        } else if (world.chance(0.3)) {
            configure();
        } else if (target < MAX_PARTITIONS && world.chance(0.5)) {
            target = world.random.nextInt(target, MAX_PARTITIONS) + 1;
            orderUntilDecided(TopicOrder.of(TopicAction.GROW, partition(0).inLife(life), target), result -> {
                expect(result, Outcome.OK, Outcome.ALREADY_EXISTS);
                goOn();
            });
        } else {
            target = 0;
            orderUntilDecided(TopicOrder.of(TopicAction.DELETE, partition(0).inLife(life)), result -> {
                expect(result, Outcome.OK, Outcome.NO_SUCH_TOPIC);
                check(0);
            });
        }
    }

    /** It goes on as soon as partition 0 has the settings, so the next change often meets them half copied. */
    private void configure() {
        SettingsEdit edit =
                new SettingsEdit(Map.of(TopicSetting.MAX_MESSAGE_BYTES, world.random.nextLong(100, 1000)), Set.of());
        TopicOrder wish = TopicOrder.toConfigure(partition(0), edit);
        repeat(partition(0), asking(wish), result -> result.outcome() == Outcome.NEEDS_TICKET, ticket -> {
            lastEdit = wish.withTicketFrom(ticket);
            settings = edit.applyTo(settings, ticket.token());
            repeat(partition(0), asking(lastEdit), this::hasTheSettings, result -> {
                spent.add(configuration());
                goOn();
            });
        });
    }

    private static Ask<TopicResult> asking(TopicOrder order) {
        return (broker, answer) -> broker.manage(List.of(order), all -> answer.accept(all.get(0)));
    }

    /** Any order that has been confirmed may arrive again, at any time and at any owner. */
    private void sendOldCopies() {
        world.after(world.between(World.MS, 200 * World.MS), () -> {
            if (!spent.isEmpty()) {
                TopicOrder old = spent.get(world.random.nextInt(spent.size()));
                client.route(old.partition().hash()).call(broker -> broker.manage(List.of(old), ignored -> {}));
            }
            sendOldCopies();
        });
    }

    private TopicOrder configuration() {
        return lastEdit;
    }

    private void create(int count) {
        settings = world.chance(0.5)
                ? TopicSettings.NONE
                : TopicSettings.NONE.changedTo(Map.of(TopicSetting.MAX_MESSAGE_BYTES, 100L));
        orderUntilDecided(
                TopicOrder.of(TopicAction.CREATE, partition(0), count)
                        .with(settings)
                        .wantingTicket(),
                result -> {
                    lastEdit = TopicOrder.of(TopicAction.CHECK, partition(0));
                    expect(result, Outcome.OK, Outcome.ALREADY_EXISTS);
                    life = result.found().life();
                    world.require(lives.add(life), () -> topic + " got an id that it had before");
                    target = count;
                    Arrays.fill(records, 0);
                    goOn();
                });
    }

    private void goOn() {
        if (world.chance(0.5)) {
            awaitAndCheck();
        } else {
            world.after(world.between(1, 20 * World.MS), this::change);
        }
    }

    private void awaitAndCheck() {
        orderUntilDecided(TopicOrder.of(TopicAction.CHECK, partition(0), Math.max(1, target)), result -> {
            expect(result, target == 0 ? Outcome.NO_SUCH_TOPIC : Outcome.OK);
            world.require(
                    target == 0 || result.found().equals(new TopicInfo(topic, life, target)),
                    () -> "%s should have %d partitions, but is %s".formatted(topic, target, result.topic()));
            orderUntilDecided(
                    configuration(),
                    copied -> checkSettings(0, result.settings().version()));
        });
    }

    private boolean hasTheSettings(TopicResult result) {
        return result.settings().values().equals(settings.values())
                && result.settings().tickets().equals(settings.tickets());
    }

    /** @param version that of partition 0, which a growth raises too */
    private void checkSettings(int index, long version) {
        if (index == target) {
            check(0);
            return;
        }
        orderUntilDecided(TopicOrder.of(TopicAction.CHECK, partition(index)), result -> {
            world.require(
                    hasTheSettings(result)
                            && result.settings().version() == version
                            && result.settings().partitions() == (target > 1 ? target : 0),
                    () -> "%s partition %d has %s, not %s".formatted(topic, index, result.settings(), settings));
            checkSettings(index + 1, version);
        });
    }

    /** A partition that should exist must take the next record, and any other must refuse it. */
    private void check(int index) {
        if (index == MAX_PARTITIONS) {
            checks++;
            pauseThenChange();
            return;
        }
        boolean exists = index < target;
        PartitionRef partition =
                exists ? PartitionRef.identified(new TopicId(TopicNames.hash(topic), life), index) : partition(index);
        Append append = new Append(partition, false, 1, 0, exists ? records[index] : 0, 1, 0, ByteBuffer.allocate(8));
        Ask<Appended> ask =
                (broker, answer) -> broker.append(Broker.NO_RING, List.of(append), all -> answer.accept(all.get(0)));
        repeat(partition, ask, appended -> TopicResult.of(appended.outcome()).isDecided(), appended -> {
            Appended expected =
                    exists ? new Appended(Outcome.OK, records[index]++) : Appended.without(Outcome.NO_SUCH_TOPIC);
            world.require(
                    appended.equals(expected),
                    () -> "%s partition %d of %d answered %s".formatted(topic, index, target, appended));
            check(index + 1);
        });
    }

    private void expect(TopicResult result, Outcome... allowed) {
        world.require(
                List.of(allowed).contains(result.outcome()),
                () -> "%s with %d partitions answered %s".formatted(topic, target, result));
    }

    private PartitionRef partition(int index) {
        return PartitionRef.named(topic, index);
    }

    private interface Ask<R> extends BiConsumer<Broker, Consumer<R>> {}

    private void orderUntilDecided(TopicOrder order, Consumer<TopicResult> then) {
        repeat(
                order.partition(),
                asking(order),
                result -> result.isDecided() || result.outcome() == Outcome.NEEDS_TICKET,
                result -> {
                    if (result.outcome() == Outcome.NEEDS_TICKET) {
                        orderUntilDecided(order.withTicketFrom(result), then);
                        return;
                    }
                    if (order.isChangeForClient()) {
                        spent.add(order);
                    }
                    world.trace(() -> order + " gave " + result);
                    then.accept(result);
                });
    }

    /** It has one request out at a time, and repeats it only once it is answered or its node has crashed. */
    private <R> void repeat(PartitionRef partition, Ask<R> ask, Predicate<R> isFinal, Consumer<R> then) {
        client.refreshRing();
        NodeHost node = client.route(partition.hash());
        Runnable again = () -> repeat(partition, ask, isFinal, then);
        AtomicBoolean answered = new AtomicBoolean();
        node.call(broker -> ask.accept(broker, result -> {
            answered.set(true);
            boolean done = isFinal.test(result);
            world.after(done ? 1 : POLL, done ? () -> then.accept(result) : again);
        }));
        watchForCrash(node, node.life(), answered, again);
    }

    private void watchForCrash(NodeHost node, int nodeLife, AtomicBoolean answered, Runnable again) {
        world.after(4 * POLL, () -> {
            if (!answered.get() && node.life() != nodeLife) {
                again.run();
            } else if (!answered.get()) {
                watchForCrash(node, nodeLife, answered, again);
            }
        });
    }
}
