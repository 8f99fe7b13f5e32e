package io.cleave.comparison;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Bounded waiting. */
public final class Await {
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private Await() {}

    /** A condition that throws doesn't hold yet: that is how a server looks while it starts. */
    public static void until(String what, Callable<Boolean> condition) throws InterruptedException, TimeoutException {
        TimeoutException timeout = new TimeoutException("gave up waiting until " + what);
        Exception last = null;
        for (Instant end = Instant.now().plus(PATIENCE); Instant.now().isBefore(end); Thread.sleep(100)) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (Exception e) {
                last = e;
            }
        }
        timeout.initCause(last);
        throw timeout;
    }
}
