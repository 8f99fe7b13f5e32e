package io.cleave.server.log.chain;

import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.StoreSession;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.proto.SetDataRequest;

/** The chains of a process that is paused just before it sends certain writes. */
public final class PausedChains {
    private PausedChains() {}

    /** @param meanwhile happens in each of the first so many pauses */
    public static ChainStore of(StoreSession session, Predicate<Chain> pausesAt, int pauses, Callable<?> meanwhile) {
        Znodes real = ZooKeeperZnodes.onceTrusted(session);
        AtomicInteger left = new AtomicInteger(pauses);
        Znodes paused = (Znodes) Proxy.newProxyInstance(
                Znodes.class.getClassLoader(), new Class<?>[] {Znodes.class}, (self, method, arguments) -> {
                    List<?> edits = method.getName().equals("transact") ? (List<?>) arguments[0] : List.of();
                    if (edits.stream().anyMatch(edit -> writes((Op) edit, pausesAt)) && left.getAndDecrement() > 0) {
                        meanwhile.call();
                    }
                    return method.invoke(real, arguments);
                });
        return new ChainStore(paused, Scheduler.SYSTEM);
    }

    /** Once the store has taken such a chain, the answers to that write and to all later calls are held back. */
    public static ChainStore answeringLate(StoreSession session, Predicate<Chain> lateAt, CompletableFuture<?> until) {
        Znodes real = ZooKeeperZnodes.onceTrusted(session);
        AtomicBoolean late = new AtomicBoolean();
        Znodes slow = (Znodes) Proxy.newProxyInstance(
                Znodes.class.getClassLoader(), new Class<?>[] {Znodes.class}, (self, method, arguments) -> {
                    List<?> edits = method.getName().equals("transact") ? (List<?>) arguments[0] : List.of();
                    late.compareAndSet(false, edits.stream().anyMatch(edit -> writes((Op) edit, lateAt)));
                    Object result = method.invoke(real, arguments);
                    return late.get() && result instanceof CompletableFuture<?> answer
                            ? until.thenCompose(now -> answer)
                            : result;
                });
        return new ChainStore(slow, Scheduler.SYSTEM);
    }

    private static boolean writes(Op edit, Predicate<Chain> wanted) {
        return edit.getPath().contains("/logs/")
                && edit.toRequestRecord() instanceof SetDataRequest set
                && wanted.test(ChainFormats.CHAIN.decode(set.getData()));
    }
}
