package io.cleave.server.kafka.home;

import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.GatewayEntry;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Gives one connection's requests to the node, or those for owners to the inner gateway once this node is its client's home. */
final class HomeSwitch implements ConnectionHandler {
    private final HomeNodes homes;
    private final ConnectionHandler node;
    private final InnerGateway gateway;
    private final InnerGateway.Session session;
    private final Consumer<KafkaRequest> toSession;
    private final SessionStarts starts;
    private OptionalLong client = OptionalLong.empty();
    private boolean isAtHome;

    HomeSwitch(HomeNodes homes, ConnectionHandler node, InnerGateway gateway) {
        this.homes = homes;
        this.node = node;
        this.gateway = gateway;
        session = gateway.newSession();
        toSession = session::handle;
        starts = new SessionStarts(homes::hasAnotherHome, System::nanoTime);
    }

    @Override
    public void awaitsItsLogin() {
        node.awaitsItsLogin();
        session.awaitsItsLogin();
    }

    @Override
    public void authenticated(String token) {
        node.authenticated(token);
        session.authenticated(token);
    }

    @Override
    public void handle(KafkaRequest request) {
        if (isAtHome && request.api().isForAnOwner()) {
            starts.serveUnlessMoved(request, toSession);
        } else if (isAtHome) {
            session.hurry();
            node.handle(request);
        } else if (request.api().isForAnOwner() && belongsHere(request)) {
            isAtHome = true;
            homes.entered(this, request.lateness()::dropConnection);
            GatewayEntry.enter(request, gateway.budgets(), session::throttles, () -> handle(request));
        } else {
            node.handle(request);
        }
    }

    private boolean belongsHere(KafkaRequest request) {
        if (!homes.mayHaveResidents() || !request.client().mayHaveAHome()) {
            return false;
        }
        if (client.isEmpty()) {
            client = OptionalLong.of(HomeNodes.clientOf(request));
        }
        return homes.isHomeOf(client.getAsLong());
    }

    @Override
    public void hurry() {
        node.hurry();
        session.hurry();
    }

    @Override
    public void end() {
        homes.left(this);
        node.end();
        session.end();
    }
}
