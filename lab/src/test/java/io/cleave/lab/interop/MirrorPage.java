package io.cleave.lab.interop;

import io.cleave.common.ListTags;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.command.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;

/** MirrorMaker with the settings that a page of the manual gives. */
record MirrorPage(Path settings) {
    /** @param own lines that take precedence */
    static MirrorPage read(String page, Path folder, String... own) throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(Path.of("../docs/operating", page)));
        lines.removeIf(line -> !line.matches(" {4,}\\S+ = .*"));
        // This only shortens the wait for its notes.
        lines.add("offset.flush.interval.ms = 1000");
        lines.addAll(List.of(own));
        return new MirrorPage(Files.write(folder.resolve("mirror.properties"), lines));
    }

    Service start() throws IOException {
        return Service.java(
                settings.resolveSibling("mirror.log"),
                "connect",
                "org.apache.kafka.connect.mirror.MirrorMaker",
                settings.toString());
    }

    /** Returns once every node has heard of it. */
    static void declareUnlisted(Site site, LocalCluster cluster, String prefix) throws Exception {
        run(
                        site,
                        "family add " + prefix + " --unlisted --admin "
                                + cluster.adminAddresses().get(0))
                .succeeded();
        List<ConfigResource> nodes = site.admin.describeCluster().nodes().get().stream()
                .map(node -> new ConfigResource(ConfigResource.Type.BROKER, node.idString()))
                .toList();
        Service.await("the nodes know of " + prefix)
                .until(() -> site.admin.describeConfigs(nodes).all().get().values().stream()
                        .map(settings -> settings.get(ListTags.UNLISTED_FAMILIES))
                        .allMatch(
                                prefixes -> prefixes != null && prefixes.value().contains(prefix)));
    }

    static Invocation run(Site site, String command) throws Exception {
        return Invocation.of((command + " --timeout 60s --bootstrap " + site.servers).split(" ", -1));
    }
}
