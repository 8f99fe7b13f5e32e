package io.cleave.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.testlogs.LogFolders;
import io.cleave.lab.Needs;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.os.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs each test in a JVM and a {@link Sandbox} of its own, with a {@link Drill}. Logs stay in target/drills, or in
 * the folder that the property {@code drills.dir} names.
 */
final class Sandboxed implements InvocationInterceptor, ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == Drill.class;
    }

    /** The real one is made inside. */
    @Override
    public @Nullable Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return null;
    }

    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> outside, ReflectiveInvocationContext<Method> test, ExtensionContext context)
            throws IOException, InterruptedException {
        outside.skip();
        Needs.namespaces();
        String name = test.getExecutable().getName();
        Path logs =
                Path.of(System.getProperty("drills.dir", "target/drills"), name).toAbsolutePath();
        Folders.delete(logs);
        LogFolders.add(context, logs);

        int exitCode = Sandbox.runWithOwnMounts(
                Sandboxed.class,
                List.of(
                        test.getTargetClass().getName(),
                        name,
                        Folders.create(logs).toString()));

        assertThat(exitCode).as("the exit code of the drill in %s", logs).isZero();
    }

    public static void main(String[] args) throws IOException, ReflectiveOperationException {
        Class<?> tests = Class.forName(args[0]);
        Path folder = Path.of(args[2]);
        int exitCode = 1;
        try {
            Drill drill = new Drill(folder);
            tests.getDeclaredMethod(args[1], Drill.class)
                    .invoke(tests.getDeclaredConstructor().newInstance(), drill);
            exitCode = 0;
        } catch (InvocationTargetException | RuntimeException failed) {
            try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(folder.resolve(LogFolders.FINDINGS)))) {
                (failed instanceof InvocationTargetException call ? call.getTargetException() : failed)
                        .printStackTrace(out);
            }
        }
        // This is also what ends the cluster.
        System.exit(exitCode);
    }
}
