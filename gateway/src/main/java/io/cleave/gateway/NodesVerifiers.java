package io.cleave.gateway;

import io.cleave.common.Tags;
import io.cleave.core.access.Identity;
import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Vouchers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the nodes for the tokens' SCRAM verifiers. Logins share a question that hasn't been put, so none gets an old answer. */
final class NodesVerifiers implements AutoCloseable {
    /** Any stranger can cause a question. */
    private static final int GATHER_MS = 20;

    private final NodeQuestions questions;
    private final Vouchers vouchers;
    private final Supplier<List<Address>> nodes;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("gateway-verifiers", true));
    private @Nullable CompletableFuture<List<String>> coming;

    /** It stays with a node that answers. It belongs to the thread. */
    private int next;

    NodesVerifiers(Keys keys, Vouchers vouchers, Supplier<List<Address>> nodes) {
        questions = new NodeQuestions(keys);
        this.vouchers = vouchers;
        this.nodes = nodes;
    }

    /** It fails if no node answers. */
    synchronized CompletableFuture<Optional<Identity>> of(String user) {
        if (coming == null) {
            coming = CompletableFuture.supplyAsync(this::ask, task -> {
                var unused = thread.schedule(task, GATHER_MS, TimeUnit.MILLISECONDS);
            });
        }
        return coming.thenApply(lines -> lines.stream()
                .map(line -> line.split(" ", 2))
                .filter(words -> words[0].equals(user))
                .map(words -> new Identity(Identity.Kind.SCRAM, words[1]))
                .findFirst());
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private List<String> ask() {
        synchronized (this) {
            coming = null;
        }
        List<Address> known = nodes.get();
        for (int tried = 0; tried < known.size(); tried++, next++) {
            Optional<List<String>> answer = askOne(known.get(Math.floorMod(next, known.size())));
            if (answer.isPresent()) {
                return answer.get();
            }
        }
        throw new IllegalStateException("no node has answered");
    }

    private Optional<List<String>> askOne(Address node) {
        try {
            return questions.ask(node, Tags.SCRAM_VERIFIERS, vouchers.signFor(List.of()));
        } catch (IOException unanswered) {
            return Optional.empty();
        }
    }
}
