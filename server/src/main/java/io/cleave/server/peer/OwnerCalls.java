package io.cleave.server.peer;

import io.cleave.core.Bugs;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to ask another node something. It numbers the questions, and matches answers of one kind to them. Its futures always
 * succeed, and are empty if no answer came. Thread-safe.
 */
public final class OwnerCalls<A> {
    private static final Duration REPEAT_AFTER = Duration.ofMillis(100);

    private final Network network;
    private final Map<Long, Call> unanswered = new ConcurrentHashMap<>();

    /** Starts anywhere, so that an answer meant for this process's previous run, or for another asker in it, matches nothing. */
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 48));

    public OwnerCalls(Network network) {
        this.network = network;
    }

    /** A question whose asker keeps the time. It stays in memory until it is answered or abandoned. */
    public final class Call {
        private final long id = nextId.getAndIncrement();
        private final CompletableFuture<Optional<A>> answer = new CompletableFuture<>();
        private final Member node;
        private final Directory question;

        private Call(Member node, LongFunction<Directory> question) {
            this.node = node;
            this.question = question.apply(id);
        }

        public CompletableFuture<Optional<A>> answer() {
            return answer;
        }

        /** A copy has the same id, so a slow node's answer to the first still counts. */
        public void send() {
            network.send(node.info().peer(), question);
        }

        public void abandon() {
            answer.complete(Optional.empty());
        }
    }

    /** The node that the table routes a hash to, if it is live. */
    public static @Nullable Member liveOwner(Table table, long hash) {
        Member owner = table.member(table.routeOf(hash).node());
        return owner != null && owner.live() ? owner : null;
    }

    /** Sends a question once. A node that is unknown or evicted isn't asked. */
    public CompletableFuture<Optional<A>> ask(
            @Nullable Member node, LongFunction<Directory> question, Duration timeout) {
        if (node == null || !node.live()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Call call = prepare(node, question);
        call.send();
        return call.answer.completeOnTimeout(Optional.empty(), timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * For a question that does no harm if it comes twice. It is asked again after a refusal, since the asker's table or the owner's
     * may be behind. The result is empty if nobody has served it in time.
     */
    public CompletableFuture<Optional<A>> askUntilServed(
            Supplier<@Nullable Member> owner,
            LongFunction<Directory> question,
            Predicate<A> isServed,
            Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return ask(owner.get(), question, timeout).thenCompose(answer -> {
            Optional<A> served = answer.filter(isServed);
            Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime()).minus(REPEAT_AFTER);
            if (served.isPresent() || left.isNegative()) {
                return CompletableFuture.completedFuture(served);
            }
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, REPEAT_AFTER.toNanos(), TimeUnit.NANOSECONDS)
                    .thenCompose(rested -> askUntilServed(owner, question, isServed, left));
        });
    }

    /** Sends nothing yet. */
    public Call prepare(Member node, LongFunction<Directory> question) {
        Call call = new Call(node, question);
        unanswered.put(call.id, call);
        var unused = call.answer.thenRun(() -> unanswered.remove(call.id)).exceptionally(Bugs::report);
        return call;
    }

    /** Completes the call's future on this thread. A late or repeated answer is dropped. */
    public void answered(long id, A answer) {
        Call call = unanswered.get(id);
        if (call != null) {
            call.answer.complete(Optional.of(answer));
        }
    }
}
