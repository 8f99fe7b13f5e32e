package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.access.Admissions;
import io.cleave.core.access.Proof;
import io.cleave.core.access.ProviderKeys;
import io.cleave.core.access.ProviderKeys.Signed;
import io.cleave.core.access.Token;
import io.cleave.core.access.UnprovenException;
import io.cleave.core.access.ValidTokens;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Drives the shipped rules for logins in one life of a node, as its Kafka port does. It checks each of their decisions against what the
 * provider has really signed and the node's table says.
 */
final class LoginPort {
    static final Duration FETCH_EVERY = Duration.ofSeconds(3);
    private static final long CLOCK_SKEW = 6 * MS;

    /** A client's, for as long as it has rights. */
    final class Connection {
        private final Token token;
        private Signed<Integer> shown;
        private Proof proof;

        private Connection(Token token, Signed<Integer> shown, Proof proof) {
            this.token = token;
            this.shown = shown;
            this.proof = proof;
        }

        boolean isOpen() {
            return isAlive() && open.contains(this);
        }

        /** Within one of the node's tasks. */
        void serve() {
            if (proof.hasExpired()) {
                closeIfUnproven(this);
            } else {
                world.require(provider.nanosLeft(shown) > -CLOCK_SKEW, () -> host + " serves the expired " + shown);
            }
        }

        void renew(Signed<Integer> next) {
            prove(next, renewal -> {
                if (renewal.filter(proof::isRenewedBy).isPresent()) {
                    world.require(next.identities().equals(shown.identities()), () -> shown + " went on as " + next);
                    shown = next;
                    proof = renewal.get();
                } else {
                    open.remove(this);
                }
            });
        }
    }

    final NodeHost host;
    private final World world;
    private final IdentityProvider provider;
    private final int life;
    private final ProviderKeys<Integer> keys;
    private final List<Connection> open = new ArrayList<>();
    private final Admissions<SimulatedAccount<Connection>> admissions =
            new Admissions<>(token -> new SimulatedAccount<>(open));

    // The node's disk keeps these.
    private List<Integer> fetched;
    private long fetchBeganAt;

    /** @param earlier of the same node's last life */
    LoginPort(NodeHost host, IdentityProvider provider, Optional<LoginPort> earlier) {
        this.host = host;
        this.provider = provider;
        world = host.world;
        life = host.life();
        fetched = earlier.map(port -> port.fetched).orElse(List.of());
        fetchBeganAt = earlier.map(port -> port.fetchBeganAt).orElse(0L);
        keys = new ProviderKeys<>(host, FETCH_EVERY, fetched);
        host.every(SECOND, this::tick);
    }

    boolean isAlive() {
        return host.life() == life;
    }

    /** Within one of the node's tasks. A client that isn't admitted is told nothing. */
    void logIn(Signed<Integer> shown, Consumer<Connection> admitted) {
        if (host.table().version() == 0 || !keys.canJudge()) {
            return;
        }
        prove(
                shown,
                proven -> proven.ifPresent(proof -> tokens().allowing(proof.identities())
                        .ifPresent(token -> {
                            Connection connection = new Connection(token, shown, proof);
                            admissions.admit(token).orElseThrow().add(connection);
                            admitted.accept(connection);
                        })));
    }

    /** Once every node has the last table, and has had time to ask the provider. */
    void requireOnlyPublishedSigners() {
        open.forEach(each -> world.require(
                provider.publishes(each.shown.signer()),
                () -> host + " never noticed the withdrawal for " + each.shown));
    }

    private void prove(Signed<Integer> shown, Consumer<Optional<Proof>> then) {
        boolean wasKnown = fetched.contains(shown.signer());
        var unused = keys.prove(
                        known -> Optional.of(shown).filter(any -> known.contains(shown.signer())), Runnable::run)
                .whenComplete((proof, failure) -> {
                    boolean isGood = provider.publishes(shown.signer()) && provider.nanosLeft(shown) > CLOCK_SKEW;
                    if (failure == null) {
                        world.require(
                                provider.nanosLeft(shown) > -CLOCK_SKEW, () -> host + " took the expired " + shown);
                        requireTrustedSigner(shown);
                    } else if (failure.getCause() instanceof UnprovenException) {
                        world.require(!isGood, () -> host + " refused the good " + shown + " for good");
                    } else {
                        world.require(!wasKnown, () -> host + " needed the provider for " + shown);
                    }
                    then.accept(Optional.ofNullable(proof));
                });
    }

    private void tick() {
        keys.beginFetchIfDue().ifPresent(fetch -> {
            long beganAt = world.now();
            provider.fetch(
                    host,
                    latest -> {
                        fetched = latest;
                        fetchBeganAt = beganAt;
                        fetch.answered(latest);
                    },
                    fetch::failed);
        });
        List.copyOf(open).forEach(this::closeIfUnproven);
        admissions.review(this::tokens);
        for (Connection each : open) {
            requireTrustedSigner(each.shown);
            world.require(
                    host.table().tokens().stream()
                            .anyMatch(token -> token.digest().equals(each.token.digest())
                                    && !token.revoked()
                                    && token.scope().equals(each.token.scope())
                                    && !Collections.disjoint(token.identities(), each.shown.identities())),
                    () -> host + " keeps " + each.shown + " in with " + each.token);
        }
    }

    private void closeIfUnproven(Connection connection) {
        if (!connection.proof.holds()) {
            Signed<Integer> shown = connection.shown;
            world.require(
                    !provider.publishes(shown.signer()) || provider.nanosLeft(shown) <= CLOCK_SKEW,
                    () -> host + " put the good " + shown + " out");
            open.remove(connection);
        }
    }

    private void requireTrustedSigner(Signed<Integer> shown) {
        world.require(
                provider.mayHaveShown(shown.signer(), fetchBeganAt), () -> host + " trusts the signer of " + shown);
    }

    private ValidTokens tokens() {
        return new ValidTokens(List.of(), host.table().tokens());
    }
}
