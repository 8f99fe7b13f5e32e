package io.cleave.server.log.sim;

import io.cleave.core.sim.Seeds;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The simulated processes would log millions of lines. A replay is worth hearing. */
final class QuietSimulation implements BeforeEachCallback, AfterEachCallback {
    private final PrintStream standardError = System.err;

    @Override
    public void beforeEach(ExtensionContext context) {
        if (!Seeds.isReplay()) {
            System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
        }
    }

    @Override
    public void afterEach(ExtensionContext context) {
        System.setErr(standardError);
    }
}
