package io.cleave.server.config;

import io.cleave.core.ring.Address;
import io.cleave.core.table.EngineKind;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Retention;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process's settings, read from a properties file and the environment. */
public final class Config {
    /** A node's work at each change of the table grows with its partitions. With more, a few nodes fail over too slowly. */
    private static final int MOST_INITIAL_PARTITIONS = 16_384;

    private static final Pattern COMMENT = Pattern.compile("^#|\\s(#|;|//)");
    private static final Pattern QUOTED = Pattern.compile("^[\"'\\p{Pi}]");
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{Z}&&[^ ]]");

    private final Map<Setting, String> given = new EnumMap<>(Setting.class);
    private @Nullable Keys keys;

    /** Refuses unknown keys and ill-formed values now, rather than when they are first needed. */
    public Config(Map<String, String> values) {
        values.forEach((key, value) -> given.put(settingNamed(key), value.strip()));
        ObjectStore.of(this);
        for (Setting setting : given.keySet()) {
            checkIsBare(setting);
            switch (setting.kind()) {
                case NUMBER -> number(setting);
                case FLAG -> flag(setting);
                case DURATION -> duration(setting);
                case TEXT -> text(setting);
            }
        }
        // With no time at all, every lease would lapse, every node be evicted and every split be aborted at once.
        for (Setting patience : List.of(Setting.LEASE, Setting.NODE_TIMEOUT, Setting.SPLIT_DEADLINE)) {
            if (duration(patience).toMillis() == 0) {
                throw wrong(patience);
            }
        }
        initialPartitions();
        initialRetention();
        logEngine();
    }

    /** With what this process's environment adds. */
    public static Config read(Path file) {
        return read(Optional.of(file), System.getenv());
    }

    public static Config read(Optional<Path> file, Map<String, String> environment) {
        ConfigSources sources = new ConfigSources(environment);
        return new Config(sources.resolve(sources.gather(file)));
    }

    /** For a gateway, which may be given a server's settings. */
    public static Config readIdentities(Optional<Path> file, Map<String, String> environment) {
        ConfigSources sources = new ConfigSources(environment);
        Map<String, String> values = sources.gather(file);
        values.keySet().removeIf(key -> !settingNamed(key).isAboutIdentities());
        return new Config(sources.resolve(values));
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

    /** Where this process listens: its host, with the given port. */
    public Address address(Setting port) {
        if (number(port) > 0xffff) {
            throw wrong(port);
        }
        return new Address(text(Setting.HOST), number(port));
    }

    /** Where others reach the given port, which differs from where it listens behind a NAT or a port mapping. */
    public Address advertised(Setting port) {
        Setting whole = switch (port) {
            case KAFKA_PORT -> Setting.ADVERTISED_KAFKA;
            case PEER_PORT -> Setting.ADVERTISED_PEER;
            case BOOKIE_PORT -> Setting.ADVERTISED_BOOKIE;
            case ADMIN_PORT -> Setting.ADVERTISED_ADMIN;
            default -> throw new IllegalArgumentException(port + " is not a port");
        };
        return text(whole).isEmpty()
                ? new Address(advertisedHost(), address(port).port())
                : parsed(whole, text(whole), Address::parse);
    }

    /** The names under which this process's HTTP ports are called. */
    public List<String> hostNames() {
        List<String> names = new ArrayList<>(words(Setting.ADMIN_HOSTS));
        names.addAll(List.of(text(Setting.HOST), text(Setting.ADVERTISED_HOST)));
        names.remove("");
        return names;
    }

    String advertisedHost() {
        String host = text(text(Setting.ADVERTISED_HOST).isEmpty() ? Setting.HOST : Setting.ADVERTISED_HOST);
        if (Set.of("0.0.0.0", "::", "[::]").contains(host)) {
            throw new ConfigException(
                    "nobody can connect to " + host + ": set advertised.host to the name or address that others use");
        }
        return host;
    }

    public NodeInfo nodeInfo() {
        return nodeInfo(Address.ANY_DISK);
    }

    public NodeInfo nodeInfo(long disk) {
        int id = number(Setting.NODE_ID);
        if (id > Incarnation.MAX_NODE_ID) {
            throw wrong(Setting.NODE_ID);
        }
        String machine = text(Setting.NODE_MACHINE).isEmpty() ? advertisedHost() : text(Setting.NODE_MACHINE);
        return new NodeInfo(
                        id,
                        machine,
                        advertised(Setting.KAFKA_PORT).withoutBrackets(),
                        advertised(Setting.PEER_PORT).onDisk(disk),
                        advertised(Setting.BOOKIE_PORT).onDisk(disk))
                .inZone(text(Setting.NODE_ZONE));
    }

    public String text(Setting setting) {
        String value = given.getOrDefault(setting, setting.fallback());
        if (value == null) {
            throw new ConfigException(setting.key() + " must be set: " + setting.meaning());
        }
        return value;
    }

    /** Empty too if it is given as nothing. */
    public Optional<String> ifGiven(Setting setting) {
        return Optional.ofNullable(given.get(setting)).filter(value -> !value.isEmpty());
    }

    public int number(Setting setting) {
        if (!text(setting).matches("\\d{1,9}")) {
            throw wrong(setting);
        }
        return Integer.parseInt(text(setting));
    }

    public boolean flag(Setting setting) {
        if (!text(setting).matches("(?i)true|false")) {
            throw wrong(setting);
        }
        return Boolean.parseBoolean(text(setting));
    }

    public Duration duration(Setting setting) {
        return parsed(setting, text(setting), Durations::parse);
    }

    /** What a new cluster is seeded with. A cluster that exists goes by its table. */
    public Retention initialRetention() {
        Retention retention = Retention.of(duration(Setting.RETENTION));
        if (!retention.isValid()) {
            throw wrong(Setting.RETENTION);
        }
        return retention;
    }

    public int initialPartitions() {
        int partitions = number(Setting.PARTITIONS);
        if (partitions < 1 || partitions > MOST_INITIAL_PARTITIONS) {
            throw wrong(Setting.PARTITIONS);
        }
        return partitions;
    }

    public EngineKind logEngine() {
        return parsed(
                Setting.LOG_ENGINE,
                text(Setting.LOG_ENGINE),
                name -> EngineKind.valueOf(name.toUpperCase(Locale.ROOT)));
    }

    public List<Address> addresses(Setting setting) {
        return list(setting, Address::parse);
    }

    public List<String> words(Setting setting) {
        return list(setting, Function.identity());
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

    /** Java would take each of these slips for a part of the value, which then names another zone or folder. */
    private void checkIsBare(Setting setting) {
        refuse(setting, COMMENT, "a comment needs a line of its own");
        refuse(setting, QUOTED, "leave the quotation marks out");
        refuse(setting, INVISIBLE, "it has an invisible character or an unusual space, so type it again");
    }

    private void refuse(Setting setting, Pattern slip, String remedy) {
        if (slip.matcher(text(setting)).find()) {
            throw new ConfigException("%s can't be '%s': %s".formatted(setting.key(), text(setting), remedy));
        }
    }

    private ConfigException wrong(Setting setting) {
        return new ConfigException(
                "%s can't be '%s': it is %s".formatted(setting.key(), text(setting), setting.meaning()));
    }

    private static Setting settingNamed(String key) {
        if (key.equals("retention")) {
            throw new ConfigException(
                    "the retention is one setting for the whole cluster. Change it with 'cleave retention set', or give a new cluster cluster.retention");
        }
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
