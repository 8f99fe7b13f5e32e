package io.cleave.client.net;

import io.cleave.client.wire.Transport;
import io.cleave.core.ring.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Asks nodes for a newer ring, each in turn. Every question has a socket of its own and none waits for another, so
 * neither a frozen node nor a queue of held appends delays the news.
 */
final class RingFinder {
    private static final long EAGER_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PATIENT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long EAGER_FOR_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Engine engine;
    private final List<Address> seeds;
    private final Random random = new Random();
    private final List<Address> notYetAsked = new ArrayList<>();
    private final List<Connection> questions = new ArrayList<>();
    private long lastAskedNanos = System.nanoTime() - GIVE_UP_NANOS;
    private long searchingSinceNanos = lastAskedNanos;

    RingFinder(Engine engine, List<Address> seeds) {
        this.engine = engine;
        this.seeds = List.copyOf(seeds);
    }

    /** Asks one more node, unless one was asked a moment ago. */
    void doubt(long now) {
        if (now - lastAskedNanos >= GIVE_UP_NANOS) {
            searchingSinceNanos = now;
        }
        if (now - lastAskedNanos
                >= (now - searchingSinceNanos < EAGER_FOR_NANOS ? EAGER_GAP_NANOS : PATIENT_GAP_NANOS)) {
            lastAskedNanos = now;
            questions.add(new Connection(engine, nextAddress()));
        }
    }

    private Address nextAddress() {
        if (notYetAsked.isEmpty()) {
            Set<Address> known = new LinkedHashSet<>(seeds);
            known.addAll(engine.ring().endpoints().values());
            notYetAsked.addAll(known);
            Collections.shuffle(notYetAsked, random);
        }
        return notYetAsked.remove(notYetAsked.size() - 1);
    }

    /** Moves the questions along, and returns whether any is still open. */
    boolean poll(long now) {
        for (Connection question : questions) {
            if (question.quietNanos(now) > GIVE_UP_NANOS) {
                question.end();
            } else if (question.isOpen() && !question.isWaiting()) {
                ask(question);
            }
        }
        questions.removeIf(Connection::isEnded);
        return !questions.isEmpty();
    }

    private static void ask(Connection question) {
        var noTopics = new MetadataRequestData().setTopics(List.of()).setAllowAutoTopicCreation(false);
        question.send(noTopics, GIVE_UP_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                question.end();
            }

            @Override
            public void lost() {}
        });
    }

    void close() {
        questions.forEach(Connection::end);
        questions.clear();
    }
}
