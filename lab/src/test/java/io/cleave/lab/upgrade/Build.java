package io.cleave.lab.upgrade;

import java.io.File;
import java.nio.file.Path;
import java.util.List;

/** A version of Cleave, as the options that make a JVM run it. */
public record Build(String name, List<String> jvmOptions) {
    public static final Build THIS = new Build("this build", List.of());

    /** @param checkout another commit's sources, in which {@code mvn package} has been run */
    public static Build in(Path checkout) {
        Path libraries = checkout.toAbsolutePath().resolve("lab/target/lib");
        return new Build("the old build", List.of("-cp", libraries + File.separator + "*"));
    }
}
