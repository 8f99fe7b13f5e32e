package io.cleave.cli.machine;

import com.google.common.base.Throwables;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.Terminal;
import io.cleave.server.admin.api.AdminException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "found",
        description = {
            "Tells the running store members of a new cluster that it is new, in place of starting them with --found.",
            "It changes nothing in a cluster that exists, and may be repeated."
        },
        footer = "%nExample:%n  cleave found cleave-0:9650 cleave-1:9650 cleave-2:9650 --timeout 5m")
public final class FoundCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "HOST:PORT", description = "Every store member's metrics port.")
    private List<String> members;

    @Mixin
    private Terminal terminal;

    @Override
    public Integer call() throws InterruptedException {
        // Each is answered only once all have been told.
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<?>> calls = members.stream()
                    .map(member -> terminal.connectTo(List.of(member)))
                    .<Future<?>>map(member -> threads.submit(member::found))
                    .toList();
            StringBuilder failures = new StringBuilder();
            for (int i = 0; i < calls.size(); i++) {
                try {
                    calls.get(i).get();
                } catch (ExecutionException e) {
                    failures.append("%n%s: %s"
                            .formatted(
                                    members.get(i), Throwables.getRootCause(e).getMessage()));
                }
            }
            if (!failures.isEmpty()) {
                throw AdminException.unavailable("not every member is serving yet" + failures);
            }
        } finally {
            threads.shutdownNow();
        }
        terminal.show(Map.of("serving", members), unused -> "The store is serving.");
        return ExitCodes.OK;
    }
}
