package io.cleave.core.testlogs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Adds what the servers logged to a test's failure, so that the build's output explains it without the machine on which
 * it ran. JUnit finds this extension by itself, so no test has to ask for it. Tests start and stop clusters in
 * constructors and lifecycle methods too, so those are covered as well. A test with real processes fails with an
 * {@link ExplainedFailure} instead of its own exception.
 */
public final class ExplainFailures
        implements TestExecutionExceptionHandler,
                LifecycleMethodExecutionExceptionHandler,
                InvocationInterceptor,
                BeforeAllCallback,
                AfterEachCallback,
                AfterAllCallback {
    private static final StandardErrorTap STANDARD_ERROR = StandardErrorTap.install();

    /** When the previous test ended. */
    private Instant start = Instant.now();

    /** Only in a class of tests with real processes. */
    private @Nullable MachineWatch machine;

    /** The context to which a constructor's {@code @TempDir} belongs. */
    @Override
    public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext root) {
        return ExtensionContextScope.TEST_METHOD;
    }

    @Override
    public <T> T interceptTestClassConstructor(
            Invocation<T> call, ReflectiveInvocationContext<Constructor<T>> constructor, ExtensionContext context)
            throws Throwable {
        try {
            return call.proceed();
        } catch (Throwable failure) {
            throw withLogs(failure, context);
        }
    }

    @Override
    public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure, context);
    }

    @Override
    public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure, context);
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure, context);
    }

    @Override
    public void handleAfterEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure, context);
    }

    @Override
    public void handleAfterAllMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withLogs(failure, context);
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        watchMachine(hasRealProcesses(context));
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        startAfresh();
        watchMachine(hasRealProcesses(context));
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        startAfresh();
        watchMachine(false);
    }

    private static boolean hasRealProcesses(ExtensionContext context) {
        return context.getRequiredTestClass().getName().matches(".*IT(\\$.*)?");
    }

    private void watchMachine(boolean fromNowOn) throws IOException {
        if (machine != null) {
            machine.close();
        }
        machine = fromNowOn ? new MachineWatch() : null;
    }

    private void startAfresh() {
        STANDARD_ERROR.clear();
        start = Instant.now();
    }

    private Throwable withLogs(Throwable failure, ExtensionContext context) {
        if (failure instanceof TestAbortedException) {
            return failure;
        }
        try {
            Map<String, LogDigest> logs = LogFolders.digests(context);
            if (!STANDARD_ERROR.digest().isEmpty()) {
                logs.put("the tests' own JVM", STANDARD_ERROR.digest());
            }
            if (!logs.isEmpty()) {
                failure.addSuppressed(new ServerLogs(start, logs));
            }
            if (machine != null) {
                return new ExplainedFailure(failure, LogFolders.findings(context), logs, machine.describe());
            }
        } catch (IOException | UncheckedIOException unreadable) {
            failure.addSuppressed(unreadable);
        }
        return failure;
    }
}
