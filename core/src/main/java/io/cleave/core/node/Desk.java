package io.cleave.core.node;

import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where clients' requests are served, held or refused. */
final class Desk {
    static final Appended REFUSED_APPEND = Appended.without(Outcome.NOT_OWNER);
    static final Sighting REFUSED_LOOK = new Sighting(Outcome.NOT_OWNER, null);
    static final Sighting MISSING = new Sighting(Outcome.NO_SUCH_TOPIC, null);

    /** Peers that ask about topics give up and ask again, so their questions would pile up behind a stalled log. */
    private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

    private final Estate estate;
    private final Surroundings world;
    private final Runnable cutEntry;
    private final News news;
    private final WaitingRoom waiting;
    private long nowNanos;
    private long nowMillis;

    Desk(Estate estate, Surroundings world, WaitingRoom waiting, Runnable cutEntry) {
        this.estate = estate;
        this.world = world;
        this.waiting = waiting;
        this.cutEntry = cutEntry;
        news = new News(estate.log, world.watcher());
    }

    void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        submit(new Request<>(ringVersion, world.clock().nanos(), appends, REFUSED_APPEND, answer) {
            @Override
            long hashOf(Append append) {
                return append.hash();
            }

            @Override
            Appended serve(Append append, Holding holding) {
                return store(append, holding);
            }

            @Override
            Appended deposed() {
                return Appended.without(Outcome.UNKNOWN);
            }
        });
    }

    void look(long ringVersion, long askedAtNanos, List<String> names, Consumer<List<Sighting>> answer) {
        submit(new Request<>(ringVersion, askedAtNanos, names, REFUSED_LOOK, answer) {
            @Override
            long hashOf(String name) {
                return TopicNames.hash(name);
            }

            @Override
            Sighting serve(String name, Holding holding) {
                Topic topic = existing(hashOf(name));
                return topic != null && topic.name().equals(name) ? new Sighting(Outcome.OK, topic.view()) : MISSING;
            }

            @Override
            Sighting deposed() {
                return REFUSED_LOOK;
            }
        });
    }

    void manage(TopicAction action, long mark, List<String> names, Consumer<List<Outcome>> answer) {
        if (estate.log.stalledNanos() > STALLED_NANOS) {
            answer.accept(Collections.nCopies(names.size(), Outcome.NOT_OWNER));
            return;
        }
        submit(new Request<>(Broker.NO_RING, world.clock().nanos(), names, Outcome.NOT_OWNER, answer) {
            @Override
            long hashOf(String name) {
                return TopicNames.hash(name);
            }

            @Override
            Outcome serve(String name, Holding holding) {
                return perform(action, mark, name);
            }

            @Override
            Outcome deposed() {
                return Outcome.UNKNOWN;
            }
        });
    }

    List<String> list(int limit) {
        List<String> names = new ArrayList<>();
        for (Holding holding : estate.holdings()) {
            if (holding.isServing() && names.size() < limit) {
                estate.topics.scan(holding.partition().range(), 0, (topic, stamp) -> {
                    if (!topic.isDeleted()) {
                        names.add(topic.name());
                    }
                    return names.size() < limit;
                });
            }
        }
        return names;
    }

    /** The table has changed, or a range has been adopted. */
    void reconsiderHeld() {
        waiting.reconsider();
    }

    /** Returns when to be called again. */
    long serveHeld() {
        readClocks();
        return waiting.step(nowNanos);
    }

    void abandonHeld() {
        waiting.abandon();
    }

    private void submit(Request<?, ?> request) {
        readClocks();
        waiting.enter(request, nowNanos);
    }

    private void readClocks() {
        nowNanos = world.clock().nanos();
        nowMillis = world.clock().wallMillis();
    }

    private Appended store(Append append, Holding holding) {
        Topic found = existing(append.hash());
        Topic topic = found != null ? found : Topic.created(append.topic());
        if (!topic.name().equals(append.topic())) {
            return Appended.without(Outcome.NAME_COLLIDES);
        }
        Appended instead = topic.answerWithoutStoring(append);
        if (instead != null) {
            if (instead.outcome() == Outcome.CROWDED && topic.forgetIdleProducers(nowMillis, nowNanos)) {
                replaceWith(topic);
            }
            return instead;
        }
        if (found == null) {
            writeWhole(topic);
        }
        long offset = topic.store(append, estate.log, nowMillis);
        holding.meter.count(append, topic, nowNanos);
        changed(topic);
        return new Appended(Outcome.OK, offset);
    }

    private Outcome perform(TopicAction action, long mark, String name) {
        Topic topic = existing(TopicNames.hash(name));
        if (topic == null) {
            return action == TopicAction.CREATE ? replaceWith(Topic.created(name)) : Outcome.NO_SUCH_TOPIC;
        }
        if (!topic.name().equals(name)) {
            return action == TopicAction.CREATE ? Outcome.NAME_COLLIDES : Outcome.NO_SUCH_TOPIC;
        }
        return switch (action) {
            case CHECK -> Outcome.OK;
            case CREATE -> Outcome.ALREADY_EXISTS;
            case MARK -> {
                topic.mark(mark);
                yield Outcome.OK;
            }
            case DELETE -> topic.hasMark(mark) ? replaceWith(topic.tombstone()) : Outcome.UNMARKED;
        };
    }

    private Outcome replaceWith(Topic topic) {
        writeWhole(topic);
        changed(topic);
        return Outcome.OK;
    }

    private void writeWhole(Topic topic) {
        topic.writeTo(estate.log.begin(RecordKind.TOPICS), estate.log.stamp());
        estate.log.end();
    }

    private void changed(Topic topic) {
        estate.topics.put(topic, estate.log.stamp());
        news.changed(topic);
        if (estate.log.isFull()) {
            cutEntry.run();
        }
    }

    private @Nullable Topic existing(long hash) {
        Topic topic = estate.topics.get(hash);
        return topic == null || topic.isDeleted() ? null : topic;
    }
}
