package io.cleave.gateway;

import io.cleave.client.ClientListener;
import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.net.Login;
import io.cleave.common.Credentials;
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
    private final EventLoop thread;
    private final Login tls;

    /** @param thread one that serves no client, since any stranger can cause a TLS handshake on it */
    GatewayAuthenticator(Upstreams upstreams, EventLoop thread, Keys keys) {
        this.upstreams = upstreams;
        this.thread = thread;
        tls = new Login(new Credentials(keys.authorityFile(), "none"));
    }

    @Override
    public CompletableFuture<Optional<Principal>> authenticate(String secret) {
        Optional<Upstream> known = upstreams.inUse(secret);
        if (known.isPresent()) {
            return onceItCanDelete(known.get());
        }
        // It lasts no longer than the client's connection, and the port bounds the number and the age of those.
        CompletableFuture<Optional<Principal>> verdict = new CompletableFuture<>();
        Login login = tls.withToken(secret, answer -> {
            if (!answer.accepted()) {
                verdict.complete(Optional.empty());
            } else if (!verdict.isDone()) {
                var unused = onceItCanDelete(upstreams.accepted(secret)).thenAccept(verdict::complete);
            }
        });
        ClientLoop probe = new ClientLoop(thread, upstreams.knownNodes(), ClientListener.NONE, login);
        probe.stepSoon();
        var unused = verdict.whenComplete((principal, failure) -> probe.close());
        return verdict;
    }

    /** A client may delete only if the controller had answered the gateway before the gateway answered that client. */
    private static CompletableFuture<Optional<Principal>> onceItCanDelete(Upstream upstream) {
        return upstream.deletions.ready().thenApply(ready -> Optional.of(upstream.principal));
    }
}
