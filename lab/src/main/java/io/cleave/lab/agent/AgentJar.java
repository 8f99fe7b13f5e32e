package io.cleave.lab.agent;

import io.cleave.lab.os.Folders;
import io.cleave.lab.os.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.objectweb.asm.ClassReader;

/** A Java agent needs a jar. These only point at the lab's code. */
final class AgentJar {
    private AgentJar() {}

    /** Writes the jar into {@code folder}, and returns the JVM's option for it. */
    static String optionFor(Class<?> agent, Path folder) {
        Manifest manifest = new Manifest();
        Attributes main = manifest.getMainAttributes();
        main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        main.putValue("Premain-Class", agent.getName());
        main.put(Attributes.Name.CLASS_PATH, placeOf(agent) + " " + placeOf(ClassReader.class));
        Path jar = Folders.create(folder).toAbsolutePath().resolve(agent.getSimpleName() + ".jar");
        try {
            new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        } catch (IOException e) {
            throw new LabException("can't write " + jar, e);
        }
        return "-javaagent:" + jar;
    }

    private static String placeOf(Class<?> type) {
        return type.getProtectionDomain().getCodeSource().getLocation().toString();
    }
}
