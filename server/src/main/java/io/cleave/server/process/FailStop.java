package io.cleave.server.process;

import io.cleave.core.Bugs;
import io.cleave.server.util.ConfigException;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when one of its threads fails. With a thread gone, the process would look alive and do only some of
 * its work, whereas a dead one is replaced.
 *
 * <p>It is a thread group because the JVM's default handler of uncaught exceptions is a global that any library can
 * replace, and ZooKeeper does. A thread's group is asked first, and passes to every thread that it starts.
 */
public final class FailStop extends ThreadGroup {
    public static final int FAILED = 1;
    public static final int BAD_CONFIGURATION = 2;

    private static final Logger LOG = LoggerFactory.getLogger(FailStop.class);

    private final IntConsumer halt;
    private volatile boolean stopping;

    /** @param halt takes the exit code, and ends the process without running its shutdown hooks */
    public FailStop(IntConsumer halt) {
        super("cleave");
        this.halt = halt;
    }

    /** For a fatal failure on a library's thread, where a thrown exception would be caught and only logged. */
    public static void report(Throwable cause) {
        Thread thread = Thread.currentThread();
        thread.getThreadGroup().uncaughtException(thread, cause);
    }

    /** For a task that is repeated. An executor keeps its exception to itself, and never runs it again. */
    public static Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                report(e);
            }
        };
    }

    /** Takes the failures that no thread of the group would pass on too. Call it before any of Netty's classes is loaded. */
    public void guardProcess() {
        Thread.setDefaultUncaughtExceptionHandler(this);
        Bugs.handleWith(bug -> uncaughtException(Thread.currentThread(), bug));
        InternalLoggerFactory.setDefaultFactory(new NettyFailures());
    }

    /** From now on the parts are being closed, so threads are expected to end, and not always tidily. */
    public void beginShutdown() {
        stopping = true;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable cause) {
        if (stopping) {
            return;
        }
        try {
            if (cause instanceof ConfigException) {
                System.err.println("cleave: " + cause.getMessage());
            } else {
                LOG.error("stopping, because thread {} failed", thread.getName(), cause);
            }
        } finally {
            halt.accept(cause instanceof ConfigException wrong && !wrong.mayPass() ? BAD_CONFIGURATION : FAILED);
        }
    }
}
