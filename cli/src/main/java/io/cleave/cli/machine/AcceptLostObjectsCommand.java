package io.cleave.cli.machine;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.core.Futures;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.config.Config;
import io.cleave.server.config.ObjectStore;
import io.cleave.server.log.UploadedRecords;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.ConfigException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Works on the store and the bucket directly, since a coordinator has no keys for the bucket. */
@Command(
        name = "accept-lost-objects",
        description =
                "Lists the objects that are missing from the object store. With --yes it gives their records up, and topics go on without them.",
        footer = "%nExample:%n  cleave table accept-lost-objects --config /etc/cleave/cleave.properties")
final class AcceptLostObjectsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "Objects to check for damage too, as 'cleave status' names them.")
    Set<String> suspects = new HashSet<>();

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "A node's properties file.")
    Path configFile;

    @Option(names = "--yes", description = "Confirms that the objects can't be put back. It can't be undone.")
    boolean yes;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        Config config = Config.read(configFile);
        ObjectStore address =
                ObjectStore.of(config).orElseThrow(() -> new ConfigException(configFile + " has no objects.url"));
        try (StoreSession store = TableCommands.connect(configFile)) {
            store.catchUp();
            if (store.clustersInStore().isEmpty()) {
                return refused("there is no table under " + store.root());
            }
            return report(UploadedRecords.findLosses(address, store, suspects, yes), address);
        } catch (StoreException | MalformedException e) {
            return refused(e.getMessage());
        } catch (CompletionException e) {
            return refused(Futures.messageOf(e));
        }
    }

    private int report(UploadedRecords.Losses found, ObjectStore address) {
        PrintWriter out = spec.commandLine().getOut();
        found.keys().forEach(out::println);
        out.printf(
                "%d of %d uploaded ledgers have objects that are missing or damaged in %s.%n",
                found.affectedLedgers(), found.uploadedLedgers(), address.bucket());
        if (found.keys().isEmpty()) {
            return ExitCodes.OK;
        }
        if (!yes) {
            return refused(
                    "nothing was changed. Check that this is the cluster's bucket, and put the objects back if you can;"
                            + " otherwise repeat this with --yes");
        }
        out.println(
                "Gave them up. Their topics can be read again after the next round of expiry, and owners log the lost offsets.");
        return ExitCodes.OK;
    }

    private int refused(@Nullable String why) {
        spec.commandLine().getErr().println("cleave: " + why);
        return ExitCodes.REFUSED;
    }
}
