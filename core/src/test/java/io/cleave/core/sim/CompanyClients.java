package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.access.Identity;
import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.OperatorRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Clients that log in to any node with an identity provider's tokens, certificates or passwords, while an operator allows, disallows
 * and revokes their identities. {@link LoginPort} and {@link KeyHolders} have the checks of safety.
 */
final class CompanyClients {
    private static final List<Identity> PEOPLE = IntStream.range(0, 4)
            .mapToObj(i -> new Identity(Identity.Kind.OAUTH, "service-" + i))
            .toList();
    private static final List<Identity> SUBJECTS = IntStream.range(0, 3)
            .mapToObj(i -> new Identity(Identity.Kind.CERTIFICATE, "CN=service-" + i))
            .toList();
    private static final Identity NEWCOMER = new Identity(Identity.Kind.OAUTH, "newcomer");
    private static final Identity NEW_SUBJECT = new Identity(Identity.Kind.CERTIFICATE, "CN=newcomer");
    private static final Identity NEW_PASSWORD = new Identity(Identity.Kind.SCRAM, "newcomer");
    private static final int SERIALS = 20;
    private static final long HOUR = 3600 * SECOND;

    private final Cluster cluster;
    private final World world;
    private final IdentityProvider provider;
    private final Map<NodeHost, LoginPort> ports = new LinkedHashMap<>();
    private final Map<LoginPort, KeyHolders> holders = new HashMap<>();
    private final Set<Integer> revoked = new HashSet<>();
    private final List<Token> tokens = new ArrayList<>();
    private boolean running = true;

    CompanyClients(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        provider = new IdentityProvider(world);
        PEOPLE.forEach(person -> add(List.of(person, anyPasswordOf("token-" + tokens.size()))));
        SUBJECTS.forEach(subject -> add(List.of(subject)));
        repeat(200 * MS, this::logIn);
        repeat(200 * MS, this::showAKey);
        repeat(500 * MS, this::changeAToken);
        repeat(SECOND, () -> revoked.add(world.random.nextInt(SERIALS)));
    }

    /** After the faults: a new identity of each kind gets in at every node, and no withdrawn key keeps anybody in. */
    void settle() {
        running = false;
        provider.settle();
        Token token = newToken(List.of(NEWCOMER, NEW_SUBJECT, NEW_PASSWORD));
        List<NodeHost> closed = new ArrayList<>(cluster.nodes);
        for (long end = world.now() + Cluster.RECOVERY_BOUND; !closed.isEmpty(); world.runFor(500 * MS)) {
            world.require(world.now() < end, () -> "stuck: nobody can log in at " + closed);
            ask(new OperatorRequest.AddToken(token, "operator"));
            for (NodeHost node : closed) {
                var shown = provider.issue(List.of(NEWCOMER), HOUR, false);
                node.execute(() -> portOf(node)
                        .logIn(
                                shown,
                                connection -> holdersAt(node)
                                        .showCertificate(
                                                NEW_SUBJECT,
                                                SERIALS,
                                                () -> holdersAt(node)
                                                        .logInByScram(
                                                                token.name(),
                                                                NEW_PASSWORD,
                                                                () -> closed.remove(node)))));
            }
        }
        world.runFor(IdentityProvider.LONGEST_FETCH + LoginPort.FETCH_EVERY.toNanos() + 3 * SECOND);
        ports.values().stream().filter(LoginPort::isAlive).forEach(LoginPort::requireOnlyPublishedSigners);
    }

    private void repeat(long gap, Runnable action) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (running) {
                action.run();
                repeat(gap, action);
            }
        });
    }

    private void logIn() {
        NodeHost node = world.any(cluster.nodes);
        List<Identity> who = world.chance(0.2) ? PEOPLE.subList(0, 2) : List.of(world.any(PEOPLE));
        var shown = provider.issue(who, anyLife(), world.chance(0.05));
        node.after(
                world.between(MS, 3 * SECOND),
                () -> portOf(node).logIn(shown, connection -> use(node, connection, who)));
    }

    private void showAKey() {
        NodeHost node = world.any(cluster.nodes);
        String user = world.any(tokens).name();
        Identity password = anyPasswordOf(user);
        Identity subject = world.any(SUBJECTS);
        int serial = world.random.nextInt(SERIALS);
        node.execute(() -> {
            if (node.table().version() > 0) {
                holdersAt(node).logInByScram(user, password, () -> {});
                holdersAt(node).showCertificate(subject, serial, () -> {});
            }
        });
    }

    private Identity anyPasswordOf(String user) {
        return new Identity(Identity.Kind.SCRAM, user + "-" + world.random.nextInt(2));
    }

    private void use(NodeHost node, LoginPort.Connection connection, List<Identity> who) {
        node.after(world.between(50 * MS, 3 * SECOND), () -> {
            if (running && connection.isOpen()) {
                connection.serve();
                if (world.chance(0.2)) {
                    connection.renew(
                            provider.issue(world.chance(0.9) ? who : List.of(world.any(PEOPLE)), anyLife(), false));
                }
                use(node, connection, who);
            }
        });
    }

    private long anyLife() {
        return world.chance(0.3) ? HOUR : world.between(100 * MS, 10 * SECOND);
    }

    private void changeAToken() {
        Token token = world.any(tokens);
        List<Identity> person =
                List.of(world.any(List.of(world.any(PEOPLE), world.any(SUBJECTS), anyPasswordOf(token.name()))));
        switch (world.random.nextInt(8)) {
            case 0 -> ask(new OperatorRequest.RevokeToken(token, List.of(), "operator"));
            case 1 -> add(List.of(world.any(PEOPLE)));
            case 2 -> edit(token, Scope.under("t" + world.random.nextInt(3)), IdentityEdit.NONE);
            case 3, 4 -> edit(token, token.scope(), new IdentityEdit(List.of(), person));
            default -> edit(token, token.scope(), new IdentityEdit(person, List.of()));
        }
    }

    private void edit(Token token, Scope scope, IdentityEdit identities) {
        ask(new OperatorRequest.LimitToken(token, scope, null, null, null, identities, "operator"));
    }

    private void add(List<Identity> identities) {
        ask(new OperatorRequest.AddToken(newToken(identities), "operator"));
    }

    private Token newToken(List<Identity> identities) {
        int number = tokens.size();
        tokens.add(new Token(
                "token-" + number,
                Right.CLIENT,
                "%064x".formatted(number),
                Scope.under("t"),
                Quota.NONE,
                false,
                false,
                identities));
        return tokens.get(number);
    }

    private void ask(OperatorRequest request) {
        cluster.coordinators.stream()
                .filter(CoordinatorHost::isLeading)
                .forEach(leader -> leader.request(request, answer -> {}));
    }

    private KeyHolders holdersAt(NodeHost node) {
        return holders.computeIfAbsent(portOf(node), port -> new KeyHolders(node, revoked));
    }

    private LoginPort portOf(NodeHost node) {
        return ports.compute(
                node,
                (same, last) -> last != null && last.isAlive()
                        ? last
                        : new LoginPort(node, provider, Optional.ofNullable(last)));
    }
}
