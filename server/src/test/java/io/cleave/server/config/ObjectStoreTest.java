package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.log.builtin.objects.S3Bucket;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing here opens a connection. */
class ObjectStoreTest {
    private static final Map<String, String> GOOD =
            Map.of("objects.url", "http://store.invalid:9000/history", "objects.credentials", "/keys");

    @Test
    void thereIsNoneUnlessItsAddressIsGiven() {
        assertThat(ObjectStore.of(new Config(Map.of()))).isEmpty();
        assertThat(ObjectStore.of(new Config(GOOD)))
                .contains(new ObjectStore(
                        URI.create("http://store.invalid:9000/history"), "us-east-1", Path.of("/keys")));
    }

    @ParameterizedTest
    @CsvSource({
        "objects.url, https://me:SECRET@store.invalid/history, without a user's name",
        "objects.url, https://store.invalid/history?key=SECRET, or a query",
        "objects.url, s3://history, http or https",
        "objects.url, http://-/history, http or https",
        "objects.url, '', needs objects.url",
        "objects.credentials, '', needs objects.credentials",
        "objects.region, a/SECRET, such as eu-west-1",
        "log.engine, bookkeeper, needs log.engine=builtin",
        "security.dir, /keys, must be an https address"
    })
    void aWrongSettingIsRefusedWithoutBeingQuoted(String key, String value, String said) {
        Map<String, String> settings = new HashMap<>(GOOD);
        settings.put(key, value);

        assertThatThrownBy(() -> new Config(settings))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(said)
                .hasMessageNotContaining("SECRET");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "aws_secret_access_key=SECRET",
                "aws_access_key_id=SECRET\\u00",
                "aws_access_key_id=a\naws_secret_access_key=b\naws_session_token=SECRET\\nmore",
                "[one]\naws_access_key_id=a\naws_secret_access_key=SECRET\n[two]\naws_access_key_id=b"
            })
    void soIsAWrongFileOfKeys(String text, @TempDir Path folder) throws IOException {
        for (Path file : new Path[] {Files.writeString(folder.resolve("keys"), text), folder.resolve("SECRET")}) {
            assertThatThrownBy(() -> S3Bucket.checkKeysIn(file))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("objects.credentials")
                    .hasMessageNotContaining("SECRET");
        }
    }
}
