package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.log.OwnLog;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.LocalPartition;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Serves one kind of errand that other owners send for the items here. Its replies wait for the log, as a client's do. */
public final class ErrandServer<E, R> {
    private final RequestHandler handler;
    private final Clock clock;
    private final ToLongFunction<E> hash;
    private final R askAgain;
    private final BiFunction<E, LocalPartition, R> serve;

    public ErrandServer(
            RequestHandler handler,
            Clock clock,
            ToLongFunction<E> hash,
            R askAgain,
            BiFunction<E, LocalPartition, R> serve) {
        this.handler = handler;
        this.clock = clock;
        this.hash = hash;
        this.askAgain = askAgain;
        this.serve = serve;
    }

    /** It gives no answer while the log is stalled, since the senders' repeats would pile up. */
    public void receive(List<E> errands, Consumer<List<R>> answer) {
        if (handler.isStalled()) {
            return;
        }
        if (errands.size() > 1) {
            handler.prefetch(errands.stream().mapToLong(hash).toArray());
        }
        handler.submit(new ClientRequest<>(Broker.NO_RING, clock.nanos(), errands, askAgain, answer) {
            @Override
            long hashOf(E errand) {
                return hash.applyAsLong(errand);
            }

            @Override
            R serve(E errand, LocalPartition local) {
                return serve.apply(errand, local);
            }

            @Override
            void waitFor(OwnLog log) {
                log.appendsWait(errands.size());
            }

            @Override
            R deposed() {
                return askAgain;
            }
        });
    }
}
