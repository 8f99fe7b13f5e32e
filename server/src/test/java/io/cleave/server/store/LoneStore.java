package io.cleave.server.store;

import io.cleave.server.store.member.StoreFork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;

/** A store of one member, which has nobody to compare its disk with, and so serves whatever that holds. */
final class LoneStore implements AutoCloseable {
    private final LocalEnsemble ensemble;

    /** Founds it, unless the folder is a snapshot of another. */
    LoneStore(Path folder) throws IOException {
        ensemble = new LocalEnsemble(folder, 1);
        boolean isCopy = Files.exists(disk());
        if (isCopy) {
            // Or the member would notice the original, and leave the nodes nothing to check.
            StoreFork.fork(ensemble.configOf(1, Map.of()), "copy");
        }
        ensemble.start(1, !isCopy);
        ensemble.awaitServing();
    }

    String address() {
        return ensemble.members();
    }

    /** It must be idle. */
    Path snapshotTo(Path copy) throws IOException {
        FileUtils.copyDirectory(disk().toFile(), diskIn(copy).toFile(), file -> !isProbe(file.getName()));
        return copy;
    }

    void restartFrom(Path snapshot) throws IOException {
        ensemble.stopAll();
        FileUtils.deleteDirectory(disk().toFile());
        FileUtils.copyDirectory(diskIn(snapshot).toFile(), disk().toFile());
        ensemble.start(1);
        ensemble.awaitServing();
    }

    /** Even an idle member keeps writing that file. */
    private static boolean isProbe(String name) {
        return name.contains("probe");
    }

    private Path disk() {
        return ensemble.folderOf(1);
    }

    private Path diskIn(Path snapshot) {
        return snapshot.resolve(disk().getFileName());
    }

    @Override
    public void close() {
        ensemble.close();
    }
}
