package io.cleave.core.testlogs;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs a class of tests that are meant to fail, with the configuration that every test has. */
public final class Failures {
    private Failures() {}

    /** Each failure, as the build would print it. */
    public static List<String> of(Class<?> tests) {
        return run(tests).map(Failures::printed).toList();
    }

    /** What the summary at the end of the build has of each failure. */
    public static List<String> messagesOf(Class<?> tests) {
        return run(tests).map(Throwable::getMessage).toList();
    }

    private static Stream<Throwable> run(Class<?> tests) {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectClass(tests))
                                .build(),
                        listener);
        return listener.getSummary().getFailures().stream().map(failure -> failure.getException());
    }

    private static String printed(Throwable failure) {
        StringWriter text = new StringWriter();
        failure.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
