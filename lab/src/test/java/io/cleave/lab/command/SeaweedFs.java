package io.cleave.lab.command;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.os.Programs;
import io.cleave.server.config.Setting;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.S3Bucket;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real S3-compatible server on the loopback address, with one bucket. */
final class SeaweedFs implements AutoCloseable {
    private static final String REGION = "us-east-1";
    private static final String IDENTITIES = """
            {"identities": [{"name": "test", "actions": ["Admin"],
                             "credentials": [{"accessKey": "test", "secretKey": "only/for+tests"}]}]}
            """;
    private static final String CREDENTIALS =
            "[default]\naws_access_key_id = test\naws_secret_access_key = only/for+tests\n";

    private final LoopbackHosts hosts = new LoopbackHosts();
    private final Path credentials;
    private final URI url;
    private final Process process;

    SeaweedFs(Path folder) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Needs.condaProgram("weed", "seaweedfs"),
                "server",
                "-dir=" + Files.createDirectories(folder),
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + Files.writeString(folder.resolve("identities.json"), IDENTITIES)));
        int port = 0;
        for (String part : List.of("master", "volume", "filer", "s3")) {
            port = hosts.claim(part).firstPort();
            command.addAll(List.of("-" + part + ".port=" + port, "-" + part + ".port.grpc=" + (port + 1)));
        }
        url = URI.create("http://127.0.0.1:" + port + "/history");
        credentials = Files.writeString(folder.resolve("credentials"), CREDENTIALS);
        process = Programs.startTied(new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output.txt").toFile()));
    }

    /** The server makes the bucket for its administrator's first object. The caller closes it. */
    Bucket awaitBucket() {
        Bucket bucket = new S3Bucket(url, REGION, credentials);
        await().atMost(Duration.ofSeconds(90))
                .ignoreExceptions()
                .until(() ->
                        bucket.put("first", new byte[1]).thenApply(done -> true).join());
        return bucket;
    }

    Bucket bucketWith(Path otherCredentials) {
        return new S3Bucket(url, REGION, otherCredentials);
    }

    ClusterSpec givenTo(ClusterSpec spec) {
        return spec.with(Setting.OBJECTS_URL, url.toString()).with(Setting.OBJECTS_CREDENTIALS, credentials.toString());
    }

    @Override
    public void close() {
        Programs.exitCodeOf(process.destroyForcibly());
        hosts.close();
    }
}
