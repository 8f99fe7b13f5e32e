package io.cleave.lab.agent;

import io.cleave.core.table.Phase;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps splits in a phase until the lab has struck, however quick Cleave is. A gate is a file, and a coordinator on this machine
 * that has committed its phase waits while it exists.
 */
public final class Gates implements AutoCloseable {
    static final String FOLDER = "gates";

    /** @param key that of the split's order */
    public record Gate(String key, Phase phase) {
        /** Any operator may choose a key, so the name doesn't hold it as it is. */
        Path in(Path folder) {
            return folder.resolve(phase.name().concat(Integer.toString(key.hashCode())));
        }
    }

    private final Path folder;
    private final Set<Gate> shut = new HashSet<>();

    /** Opens those that a lab left shut when it died. */
    public Gates(Path cluster) {
        folder = folderIn(cluster);
        Folders.delete(folder);
        Folders.create(folder);
    }

    /** For the coordinators of the cluster in this folder. */
    public static List<String> jvmOptions(Path cluster) {
        return List.of(AgentJar.optionFor(GateAgent.class, cluster) + "=" + folderIn(cluster));
    }

    static Path folderIn(Path cluster) {
        return cluster.toAbsolutePath().resolve(FOLDER);
    }

    /** Shuts these, and only then opens all others. */
    public void shutOnly(Set<Gate> wanted) {
        try {
            for (Gate gate : wanted) {
                if (shut.add(gate)) {
                    Files.createFile(gate.in(folder));
                }
            }
            for (Gate gate : List.copyOf(shut)) {
                if (!wanted.contains(gate) && shut.remove(gate)) {
                    Files.delete(gate.in(folder));
                }
            }
        } catch (IOException e) {
            throw new LabException("can't change the gates in " + folder, e);
        }
    }

    @Override
    public void close() {
        shutOnly(Set.of());
    }
}
