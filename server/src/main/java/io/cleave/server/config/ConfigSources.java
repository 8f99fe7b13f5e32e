package io.cleave.server.config;

import io.cleave.common.TextFile;
import io.cleave.core.ring.Address;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Gathers a process's settings from its file and its environment, so that all of a cluster's processes can be given the same. */
record ConfigSources(Map<String, String> environment) {
    /** Kubernetes makes variables such as CLEAVE_KAFKA_PORT for its services. */
    private static final String PREFIX = "CLEAVE_CONF_";

    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
    private static final Pattern NUMBERED_HOST = Pattern.compile("[a-zA-Z][\\w-]*-(\\d{1,5})(\\..*)?");
    private static final String AUTO = "auto";

    /** By key, with their placeholders still in them. The environment has the last word. */
    Map<String, String> gather(Optional<Path> file) {
        Map<String, String> values = new HashMap<>(file.map(ConfigSources::read).orElse(Map.of()));
        environment.forEach((name, value) -> {
            if (name.startsWith(PREFIX)) {
                values.put(keyOf(name), value);
            }
        });
        return values;
    }

    Map<String, String> resolve(Map<String, String> gathered) {
        Map<String, String> values = new HashMap<>();
        gathered.forEach((key, value) -> values.put(
                key,
                PLACEHOLDER
                        .matcher(value)
                        .replaceAll(found -> Matcher.quoteReplacement(valueOf(found.group(1), key)))));
        if (values.getOrDefault(Setting.STORE_ID.key(), "").strip().equalsIgnoreCase(AUTO)) {
            values.remove(Setting.STORE_ID.key());
            findPlaceInStore(values);
        }
        return values;
    }

    private static Map<String, String> read(Path file) {
        Properties properties = new Properties();
        try {
            String text = TextFile.read(file);
            if (text.contains("-----BEGIN ")) {
                throw new ConfigException(file + " holds a key or a certificate, and no configuration");
            }
            properties.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("can't read " + file + ": " + e);
        }
        return properties.stringPropertyNames().stream().collect(Collectors.toMap(key -> key, properties::getProperty));
    }

    private static String keyOf(String variable) {
        return Arrays.stream(Setting.values())
                .map(Setting::key)
                .filter(key ->
                        variable.equals(PREFIX + key.toUpperCase(Locale.ROOT).replace('.', '_')))
                .findFirst()
                .orElseThrow(
                        () -> new ConfigException("the variable %s names no setting; node.id, for example, is %sNODE_ID"
                                .formatted(variable, PREFIX)));
    }

    /** An empty one would silently name another folder, or turn a setting off. */
    private String valueOf(String name, String key) {
        if (name.equals("ORDINAL") && !environment.containsKey(name)) {
            String host = valueOf("HOSTNAME", key);
            Matcher numbered = NUMBERED_HOST.matcher(host);
            if (!numbered.matches()) {
                throw new ConfigException("%s needs a HOSTNAME such as cleave-2, and it is '%s'".formatted(key, host));
            }
            return numbered.group(1);
        }
        String value = environment.getOrDefault(name, "").strip();
        if (value.isEmpty()) {
            throw new ConfigException("%s needs the environment variable %s, which isn't set".formatted(key, name));
        }
        return value;
    }

    /** A process that isn't listed runs its other roles. */
    private static void findPlaceInStore(Map<String, String> values) {
        Config config = new Config(values);
        String host = Address.withoutBrackets(config.advertisedHost());
        List<String> members = config.addresses(Setting.STORE_MEMBERS).stream()
                .map(member -> member.withoutBrackets().host())
                .toList();
        if (members.indexOf(host) != members.lastIndexOf(host)) {
            throw new ConfigException("store.id can't be auto, since store.members lists " + host + " twice");
        }
        if (members.contains(host)) {
            values.put(Setting.STORE_ID.key(), Integer.toString(members.indexOf(host) + 1));
            return;
        }
        String others = config.words(Setting.ROLES).stream()
                .filter(role -> !role.equalsIgnoreCase(Role.STORE.name()))
                .collect(Collectors.joining(","));
        if (others.isEmpty()) {
            throw new ConfigException("store.id can't be auto, since store.members doesn't list " + host);
        }
        values.put(Setting.ROLES.key(), others);
    }
}
