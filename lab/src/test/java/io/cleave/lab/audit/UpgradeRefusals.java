package io.cleave.lab.audit;

import io.cleave.client.CleaveException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A mix with the first level's build refuses deletions and edits. At any other time such a refusal is a failure. Thread-safe. */
final class UpgradeRefusals {
    private final AtomicInteger checked = new AtomicInteger();
    private volatile boolean areExpected;

    void expectDuring(Runnable roll) {
        areExpected = true;
        roll.run();
        areExpected = false;
    }

    /** Makes the change again after each expected refusal. */
    <T> T outlast(Callable<T> change) throws Exception {
        while (true) {
            try {
                return change.call();
            } catch (ExecutionException e) {
                if (!isExpected(e)) {
                    throw e;
                }
            }
            Workers.rest(200);
        }
    }

    boolean isExpected(ExecutionException failure) {
        return areExpected && isRefusal(failure.getCause());
    }

    void countAsChecked() {
        checked.incrementAndGet();
    }

    /** How many refusals were followed by a look at what they would have changed. */
    int checked() {
        return checked.get();
    }

    static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof PolicyViolationException
                || (failure instanceof CleaveException
                        && String.valueOf(failure.getMessage()).contains(Errors.POLICY_VIOLATION.message()));
    }
}
