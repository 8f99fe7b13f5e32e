package io.cleave.core.node.carry;

import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.serve.ErrandServer;
import io.cleave.core.node.serve.Recalls;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.Outcome;
import java.util.function.BooleanSupplier;

/** Both sides of a {@link Carried.Recall}. The carrier's side remembers nothing, so any of its owners can answer. */
public final class PromiseRecalls implements Recalls {
    private static final Carried.Reply ASK_AGAIN = Carried.Reply.of(Outcome.NOT_OWNER);
    private static final Courier.Kind<Carried.Recall, Carried.Reply> RECALLS =
            new Courier.Kind<>(3, Carried.Recall::hash, recall -> 0, Carried.Recalls::new, ASK_AGAIN::equals);

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Carriers carriers;
    private final Courier<Carried.Recall, Carried.Reply> courier;
    private final ErrandServer<Carried.Recall, Carried.Reply> server;

    public PromiseRecalls(OwnerState state, NodeEnvironment environment, RequestHandler handler, Carriers carriers) {
        this.state = state;
        this.environment = environment;
        this.carriers = carriers;
        courier = new Courier<>(RECALLS, state, environment);
        server = new ErrandServer<>(
                handler, environment.clock(), Carried.Recall::hash, ASK_AGAIN, (recall, local) -> answer(recall));
    }

    @Override
    public void recall(long carrierHash, Runnable whenDone) {
        courier.add(new Courier.Trip<>() {
            private long bound = Long.MAX_VALUE;

            @Override
            public Carried.Recall errand() {
                return new Carried.Recall(carrierHash, bound, "");
            }

            @Override
            public boolean accepts(Carried.Reply reply) {
                if (reply.outcome() != Outcome.OK) {
                    bound = Math.min(bound, reply.ticket());
                    return false;
                }
                whenDone.run();
                return true;
            }
        });
    }

    @Override
    public void revoke(long carrierHash, String member, BooleanSupplier isWanted, Runnable whenDone) {
        // No batch ends by that bound, so the answer waits for none.
        Carried.Recall revocation = new Carried.Recall(carrierHash, 0, member);
        courier.add(new Courier.Trip<>() {
            @Override
            public Carried.Recall errand() {
                return revocation;
            }

            @Override
            public boolean isWanted() {
                return isWanted.getAsBoolean();
            }

            @Override
            public boolean accepts(Carried.Reply reply) {
                if (reply.outcome() == Outcome.OK) {
                    whenDone.run();
                }
                return reply.outcome() == Outcome.OK;
            }
        });
    }

    public void receive(Address from, Carried.Recalls message) {
        server.receive(
                message.recalls(),
                replies -> environment
                        .network()
                        .send(
                                from,
                                new Carried.Replies(message.id(), state.table().ringVersion(), replies)));
    }

    public void receive(Carried.Replies replies) {
        courier.receive(replies.id(), replies.replies());
    }

    public void tableChanged() {
        courier.tableChanged();
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        return courier.step(nowNanos);
    }

    private Carried.Reply answer(Carried.Recall recall) {
        if (!recall.revoked().isEmpty()) {
            carriers.promises.revoke(recall.hash(), recall.revoked());
        }
        long bound = carriers.promisedTo(recall.hash(), recall.bound());
        return bound < 0 ? Carried.Reply.of(Outcome.OK) : new Carried.Reply(Outcome.PENDING, bound);
    }
}
