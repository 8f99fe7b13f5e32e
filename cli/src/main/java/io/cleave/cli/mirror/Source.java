package io.cleave.cli.mirror;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;

/**
 * The cluster that MirrorMaker copies from, as MirrorMaker's own file describes it.
 *
 * @param settings for Kafka's clients
 */
record Source(String alias, boolean hasHeartbeats, Map<String, Object> settings) {
    private static final Pattern INTERNAL = Pattern.compile(
            "__(consumer_offsets|transaction_state|share_group_state)|mm2-.*\\.internal|.*\\.checkpoints\\.internal");
    private static final Pattern LEFT_OUT = Pattern.compile(".*,.*|(__|\\.).*|mm2.*\\.internal|.*heartbeats");
    private static final Pattern FLOW = Pattern.compile("(.+)->[^.]+\\.enabled");

    static Source in(Path file, KafkaAccess kafka) {
        Properties all;
        try {
            all = Utils.loadProps(file.toString());
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("can't read " + file + ": " + e);
        }
        List<String> aliases = all.stringPropertyNames().stream()
                .filter(key -> Boolean.parseBoolean(all.getProperty(key).strip()))
                .map(FLOW::matcher)
                .filter(Matcher::matches)
                .map(flow -> flow.group(1))
                .toList();
        if (aliases.size() != 1 || !all.containsKey(aliases.get(0) + ".bootstrap.servers")) {
            throw new ConfigException(
                    file + " must have exactly one 'SOURCE->TARGET.enabled = true', and SOURCE.bootstrap.servers");
        }
        String prefix = aliases.get(0) + ".";
        Map<String, Object> settings = kafka.settingsForAnyCluster();
        all.stringPropertyNames().stream()
                .filter(key -> key.startsWith(prefix))
                .forEach(key -> settings.put(key.substring(prefix.length()), all.getProperty(key)));
        return new Source(
                aliases.get(0),
                Boolean.parseBoolean(
                        all.getProperty("emit.heartbeats.enabled", "true").strip()),
                settings);
    }

    /** Whether it is Kafka's or MirrorMaker's own. */
    boolean isInternal(String topic) {
        return INTERNAL.matcher(topic).matches() || (hasHeartbeats && topic.equals("heartbeats"));
    }

    /** Whether MirrorMaker can't copy an application's topic of that name, or only under another. */
    boolean isLeftOut(String topic) {
        return LEFT_OUT.matcher(topic).matches() && !isInternal(topic);
    }

    /** The topic at the target in which MirrorMaker notes how far it has got. */
    String progressTopic() {
        return "mm2-offsets." + alias + ".internal";
    }
}
