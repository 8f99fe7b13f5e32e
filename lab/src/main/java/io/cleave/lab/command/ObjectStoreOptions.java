package io.cleave.lab.command;

import io.cleave.lab.os.LabException;
import io.cleave.server.config.Config;
import io.cleave.server.config.ObjectStore;
import io.cleave.server.config.Setting;
import io.cleave.server.log.UploadedRecords;
import io.cleave.server.util.ConfigException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The object store of a cluster that {@code cleave up} starts. */
final class ObjectStoreOptions {
    @Option(
            names = "--objects-url",
            paramLabel = "URL",
            description = "An S3-compatible bucket that old records move to. The cluster keeps it from then on.")
    @Nullable
    String url;

    @Option(
            names = "--objects-credentials",
            paramLabel = "FILE",
            description = "Has the bucket's aws_access_key_id and aws_secret_access_key.")
    @Nullable
    Path credentials;

    @Option(names = "--objects-region", paramLabel = "REGION", description = "Default: us-east-1.")
    @Nullable
    String region;

    /** It refuses what a node would, before any is started. */
    Map<Setting, String> settings() {
        Map<String, String> byKey = new HashMap<>();
        Optional.ofNullable(url).ifPresent(given -> byKey.put(Setting.OBJECTS_URL.key(), given));
        Optional.ofNullable(region).ifPresent(given -> byKey.put(Setting.OBJECTS_REGION.key(), given));
        Optional.ofNullable(credentials)
                .ifPresent(file -> byKey.put(
                        Setting.OBJECTS_CREDENTIALS.key(), file.toAbsolutePath().toString()));
        try {
            Config config = new Config(byKey);
            ObjectStore.of(config).ifPresent(UploadedRecords::checkKeys);
            return config.given();
        } catch (ConfigException e) {
            throw new LabException(String.valueOf(e.getMessage()));
        }
    }
}
