package io.cleave.gateway;

import io.cleave.common.Tags;
import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** Asks the nodes in turn which tokens are revoked. */
final class NodesRevocations implements Callable<Collection<String>> {
    private final NodeQuestions questions;
    private final Supplier<List<Address>> nodes;
    private int next;

    NodesRevocations(Keys keys, Supplier<List<Address>> nodes) {
        questions = new NodeQuestions(keys);
        this.nodes = nodes;
    }

    @Override
    public Collection<String> call() throws IOException {
        List<Address> known = nodes.get();
        Address node = known.get(Math.floorMod(next++, known.size()));
        return questions.ask(node, Tags.REVOKED_TOKENS, "").orElse(List.of());
    }
}
