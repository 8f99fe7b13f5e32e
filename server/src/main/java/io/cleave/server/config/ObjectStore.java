package io.cleave.server.config;

import io.cleave.core.table.EngineKind;
import io.cleave.server.util.ConfigException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The S3-compatible store that packs move to. No error quotes a setting's value, since somebody may have put a key there.
 *
 * @param bucket its address, such as https://s3.eu-west-1.amazonaws.com/name
 */
public record ObjectStore(URI bucket, String region, Path credentials) {
    private static final Pattern ON_LOOPBACK = Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]");

    /** It reads no file. */
    public static Optional<ObjectStore> of(Config config) {
        Optional<String> url = config.ifGiven(Setting.OBJECTS_URL);
        for (Setting other : List.of(Setting.OBJECTS_REGION, Setting.OBJECTS_CREDENTIALS)) {
            require(url.isPresent() || config.ifGiven(other).isEmpty(), other.key() + " needs objects.url");
        }
        return url.map(given -> new ObjectStore(bucketAt(given, config), regionIn(config), credentialsIn(config)));
    }

    private static URI bucketAt(String url, Config config) {
        require(config.logEngine() == EngineKind.BUILTIN, "objects.url needs log.engine=builtin");
        URI bucket = parsed(url);
        require(
                url.matches("https?://[^@?#]+") && bucket.getHost() != null,
                "objects.url must be a bucket's http or https address, without a user's name or a query");
        require(
                bucket.getScheme().equals("https")
                        || config.ifGiven(Setting.SECURITY_DIR).isEmpty()
                        || ON_LOOPBACK.matcher(bucket.getHost()).matches(),
                "with security.dir, objects.url must be an https address, or one on loopback");
        return bucket;
    }

    private static URI parsed(String url) {
        try {
            return new URI(url);
        } catch (URISyntaxException e) {
            throw new ConfigException("objects.url isn't an address");
        }
    }

    private static String regionIn(Config config) {
        String region = config.text(Setting.OBJECTS_REGION);
        require(region.matches("[\\w-]+"), "objects.region must be a name such as eu-west-1");
        return region;
    }

    private static Path credentialsIn(Config config) {
        Optional<String> file = config.ifGiven(Setting.OBJECTS_CREDENTIALS);
        require(file.isPresent(), "objects.url needs objects.credentials: " + Setting.OBJECTS_CREDENTIALS.meaning());
        return Path.of(file.orElseThrow());
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new ConfigException(rule);
        }
    }
}
