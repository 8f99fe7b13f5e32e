package io.cleave.server.config;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process's settings, read from a properties file. */
public final class Config {
    private final Map<Setting, String> given = new EnumMap<>(Setting.class);
    private @Nullable Keys keys;

    /** Refuses unknown keys and ill-formed values now, rather than when they are first needed. */
    public Config(Map<String, String> values) {
        values.forEach((key, value) -> given.put(settingNamed(key), value.strip()));
        for (Setting setting : given.keySet()) {
            switch (setting.kind()) {
                case NUMBER -> number(setting);
                case FLAG -> flag(setting);
                case DURATION -> duration(setting);
                case TEXT -> text(setting);
            }
        }
    }

    public static Config read(Path file) {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("can't read " + file + ": " + e);
        }
        return new Config(properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(key -> key, properties::getProperty)));
    }

    /** The settings that were given, without the defaults. */
    public Map<Setting, String> given() {
        return Map.copyOf(given);
    }

    public Set<Role> roles() {
        return Set.copyOf(list(Setting.ROLES, name -> Role.valueOf(name.toUpperCase(Locale.ROOT))));
    }

    /** Empty if security is off. The files are read at the first call. */
    public synchronized Optional<Keys> keys() {
        if (keys == null && !text(Setting.SECURITY_DIR).isEmpty()) {
            keys = new Keys(Path.of(text(Setting.SECURITY_DIR)));
        }
        return Optional.ofNullable(keys);
    }

    public Path dataDir() {
        return parsed(Setting.DATA_DIR, text(Setting.DATA_DIR), Path::of);
    }

    /** This process's host, with the given port. */
    public Address address(Setting port) {
        if (number(port) > 0xffff) {
            throw wrong(port);
        }
        return new Address(text(Setting.HOST), number(port));
    }

    public NodeInfo nodeInfo() {
        int id = number(Setting.NODE_ID);
        if (id > Incarnation.MAX_NODE_ID) {
            throw wrong(Setting.NODE_ID);
        }
        String machine = text(text(Setting.NODE_MACHINE).isEmpty() ? Setting.HOST : Setting.NODE_MACHINE);
        return new NodeInfo(
                id, machine, address(Setting.KAFKA_PORT), address(Setting.PEER_PORT), address(Setting.BOOKIE_PORT));
    }

    public String text(Setting setting) {
        String value = given.getOrDefault(setting, setting.fallback());
        if (value == null) {
            throw new ConfigException(setting.key() + " must be set: " + setting.meaning());
        }
        return value;
    }

    public int number(Setting setting) {
        if (!text(setting).matches("\\d{1,9}")) {
            throw wrong(setting);
        }
        return Integer.parseInt(text(setting));
    }

    public boolean flag(Setting setting) {
        if (!text(setting).matches("true|false")) {
            throw wrong(setting);
        }
        return Boolean.parseBoolean(text(setting));
    }

    public Duration duration(Setting setting) {
        return parsed(setting, text(setting), Durations::parse);
    }

    public List<Address> addresses(Setting setting) {
        return list(setting, Address::parse);
    }

    private <T> List<T> list(Setting setting, Function<String, T> parser) {
        return Arrays.stream(text(setting).split(","))
                .filter(item -> !item.isBlank())
                .map(item -> parsed(setting, item.strip(), parser))
                .toList();
    }

    private <T> T parsed(Setting setting, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw wrong(setting);
        }
    }

    private ConfigException wrong(Setting setting) {
        return new ConfigException(
                "%s can't be '%s': it is %s".formatted(setting.key(), text(setting), setting.meaning()));
    }

    private static Setting settingNamed(String key) {
        return Arrays.stream(Setting.values())
                .filter(setting -> setting.key().equals(key))
                .findFirst()
                .orElseThrow(() -> new ConfigException("unknown configuration key '%s'; the keys are %s"
                        .formatted(
                                key,
                                Arrays.stream(Setting.values())
                                        .map(Setting::key)
                                        .collect(Collectors.joining(", ")))));
    }
}
