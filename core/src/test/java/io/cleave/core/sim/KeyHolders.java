package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.access.Admissions;
import io.cleave.core.access.CertificateTrust;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.Token;
import io.cleave.core.access.UnprovenException;
import io.cleave.core.access.ValidTokens;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Drives the shipped rules for logins by certificate and by SCRAM in one life of a node, and checks them against the node's list of
 * revocations and its table. A password is right if it is its verifier's name.
 */
final class KeyHolders {
    private record Connection(Token token, Identity identity, int serial, Optional<Proof> proof) {}

    private final NodeHost host;
    private final World world;
    private final List<Connection> open = new ArrayList<>();
    private final Admissions<SimulatedAccount<Connection>> admissions =
            new Admissions<>(token -> new SimulatedAccount<>(open));
    private Set<Integer> revoked;

    /** @param published the serial numbers that the company has revoked, which reach this node's file late */
    KeyHolders(NodeHost host, Set<Integer> published) {
        this.host = host;
        world = host.world;
        revoked = new HashSet<>(published);
        host.every(SECOND, () -> {
            revoked = world.chance(0.5) ? new HashSet<>(published) : revoked;
            tick();
        });
    }

    /** This and the next run within one of the node's tasks. */
    void showCertificate(Identity subject, int serial, Runnable admitted) {
        try {
            Proof proof = new CertificateTrust<>(() -> revoked, list -> !list.contains(serial), host)
                    .prove(subject, Instant.ofEpochMilli(Long.MAX_VALUE));
            world.require(!revoked.contains(serial), () -> host + " took the revoked certificate " + serial);
            enter(subject, serial, Optional.of(proof), token -> admitted.run());
        } catch (UnprovenException refusal) {
            world.require(revoked.contains(serial), () -> host + " refused the good certificate " + serial);
        }
    }

    /** The token may change between the challenge and its answer. */
    void logInByScram(String user, Identity password, Runnable admitted) {
        Identity verifier = tokens().scramVerifiers().get(user);
        if (verifier != null && verifier.equals(password)) {
            host.after(
                    world.between(MS, 2 * SECOND),
                    () -> enter(verifier, -1, Optional.empty(), token -> {
                        world.require(
                                token.name().equals(user), () -> host + " gave " + user + " the rights of " + token);
                        admitted.run();
                    }));
        }
    }

    private void enter(Identity identity, int serial, Optional<Proof> proof, Consumer<Token> admitted) {
        tokens().allowing(List.of(identity)).ifPresent(token -> {
            Connection connection = new Connection(token, identity, serial, proof);
            admissions.admit(token).orElseThrow().add(connection);
            admitted.accept(token);
        });
    }

    private void tick() {
        for (Connection each : List.copyOf(open)) {
            boolean holds = each.proof.map(Proof::holds).orElse(true);
            world.require(holds != revoked.contains(each.serial), () -> host + " misjudges " + each);
            if (!holds) {
                open.remove(each);
            }
        }
        admissions.review(this::tokens);
        for (Connection each : open) {
            world.require(
                    host.table().tokens().stream()
                            .anyMatch(token -> token.digest().equals(each.token.digest())
                                    && !token.revoked()
                                    && token.scope().equals(each.token.scope())
                                    && token.identities().contains(each.identity)),
                    () -> host + " keeps " + each + " in");
        }
    }

    private ValidTokens tokens() {
        return new ValidTokens(List.of(), host.table().tokens());
    }
}
