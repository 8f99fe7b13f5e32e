package io.cleave.server.config;

import io.cleave.core.table.EngineKind;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Whether rewritten records go to packs, so that each is copied once or twice in its life and the logs' dead bytes go within an
 * hour. It is off until independent testing has passed it. Start every node with {@code -Dcleave.packs=true} to test or measure
 * it. See journal/packing.md.
 */
public final class Packing {
    private static final boolean IS_ON = Boolean.getBoolean("cleave.packs");

    /** @param bucket the address of the bucket, such as https://s3.eu-west-1.amazonaws.com/name */
    public record ObjectStore(URI bucket, String region, Path credentials) {}

    private Packing() {}

    /** From {@code -Dcleave.objects.url}, {@code .region} and {@code .credentials}. Packs that stay long then leave the disks. */
    public static Optional<ObjectStore> objectStore() {
        return Optional.ofNullable(System.getProperty("cleave.objects.url"))
                .map(url -> new ObjectStore(
                        URI.create(url),
                        System.getProperty("cleave.objects.region", "us-east-1"),
                        Path.of(System.getProperty("cleave.objects.credentials", ""))));
    }

    /** Only the built-in engine has logs of packs. */
    public static boolean isOn(Config config) {
        return IS_ON && config.logEngine() == EngineKind.BUILTIN;
    }
}
