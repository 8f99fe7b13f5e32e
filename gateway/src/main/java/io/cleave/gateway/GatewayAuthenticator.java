package io.cleave.gateway;

import io.cleave.client.ClientListener;
import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.net.Login;
import io.cleave.common.Credentials;
import io.cleave.core.Bugs;
import io.cleave.core.access.Identity;
import io.cleave.server.security.Authenticator;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Principal;
import io.netty.channel.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a client's token by logging in to a node with it, unless the gateway is using that token already. A gateway is
 * no member and has no table, so this is how it learns of tokens that were added through the admin API.
 */
final class GatewayAuthenticator implements Authenticator {
    private final Upstreams upstreams;
    private final Isolation isolation;
    private final NodesVerifiers verifiers;
    private final EventLoop thread;
    private final Login tls;
    private final TokenChecks checks;

    /** @param thread one that serves no client, since any stranger can cause a TLS handshake on it */
    GatewayAuthenticator(
            Upstreams upstreams, Isolation isolation, NodesVerifiers verifiers, EventLoop thread, Keys keys) {
        this.verifiers = verifiers;
        this.upstreams = upstreams;
        this.isolation = isolation;
        this.thread = thread;
        tls = new Login(new Credentials(keys.authorityFile(), "none"));
        checks = new TokenChecks(thread, this::probe);
    }

    @Override
    public CompletableFuture<Optional<Principal>> authenticate(String secret) {
        return authenticate(secret, "");
    }

    @Override
    public CompletableFuture<Optional<Principal>> authenticate(String secret, String source) {
        Optional<Upstream> known = upstreams.inUse(secret);
        if (known.isPresent()) {
            return onceItCanDelete(known.get());
        }
        // It lasts no longer than the client's connection, and the port bounds the number and the age of those.
        CompletableFuture<Boolean> check = checks.isAccepted(secret, source);
        CompletableFuture<Optional<Principal>> verdict = check.thenCompose(accepted -> accepted
                ? onceItCanDelete(upstreams.accepted(secret))
                : CompletableFuture.completedFuture(Optional.empty()));
        var unused = verdict.whenComplete(Bugs.guarded((principal, failure) -> check.cancel(false)));
        return verdict;
    }

    @Override
    public CompletableFuture<Optional<Identity>> scramVerifierOf(String user) {
        return verifiers.of(user);
    }

    @Override
    public boolean canJudge() {
        return !isolation.reachesNoNode() || upstreams.isAnyTokenInUse();
    }

    private CompletableFuture<Boolean> probe(String secret) {
        if (upstreams.inUse(secret).isPresent()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        Login login = tls.withToken(secret, answer -> verdict.complete(answer.accepted()));
        ClientLoop probe = new ClientLoop(thread, upstreams.knownNodes(), ClientListener.NONE, login);
        probe.stepSoon();
        var unused = verdict.whenComplete(Bugs.guarded((accepted, failure) -> probe.close()));
        return verdict;
    }

    /** A client may delete only if the controller had answered the gateway before the gateway answered that client. */
    private static CompletableFuture<Optional<Principal>> onceItCanDelete(Upstream upstream) {
        return upstream.deletions.ready().thenApply(ready -> Optional.of(upstream.principal));
    }
}
