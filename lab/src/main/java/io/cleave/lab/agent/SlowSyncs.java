package io.cleave.lab.agent;

import io.cleave.lab.os.Folders;
import io.cleave.lab.os.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.objectweb.asm.ClassReader;

/** Slows the syncs of single processes, and leaves the disk itself alone. */
public final class SlowSyncs {
    private SlowSyncs() {}

    /** For every process that may be slowed. The agent's jar goes into {@code folder}, and only points at the lab's code. */
    public static List<String> jvmOptions(Path folder) {
        Manifest manifest = new Manifest();
        Attributes main = manifest.getMainAttributes();
        main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        main.putValue("Premain-Class", SlowSyncAgent.class.getName());
        main.put(Attributes.Name.CLASS_PATH, placeOf(SlowSyncAgent.class) + " " + placeOf(ClassReader.class));
        Path jar = Folders.create(folder).toAbsolutePath().resolve("slow-syncs.jar");
        try {
            new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        } catch (IOException e) {
            throw new LabException("can't write " + jar, e);
        }
        return List.of("-javaagent:" + jar);
    }

    /** For the process that works in this folder, in its later lives too. */
    public static void setDelay(Path folder, Duration delay) {
        SlowSyncAgent.map(folder.resolve(SlowSyncAgent.FILE)).putLong(0, delay.toNanos());
    }

    /** Ends a delay that a lab left behind when it died. */
    public static void reset(Path folder) {
        Folders.delete(folder.resolve(SlowSyncAgent.FILE));
    }

    private static String placeOf(Class<?> type) {
        return type.getProtectionDomain().getCodeSource().getLocation().toString();
    }
}
