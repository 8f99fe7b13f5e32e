package io.cleave.lab.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cleave.server.config.Durations;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One mapping of a workload file. It remembers which keys were asked for, so that it can refuse the others. */
final class Section {
    private final String path;
    private final JsonNode mapping;
    private final Set<String> asked = new LinkedHashSet<>();

    private Section(String path, JsonNode mapping) {
        this.path = path;
        this.mapping = mapping;
    }

    static <T> T read(String path, JsonNode mapping, Function<Section, T> reader) {
        if (!mapping.isObject() && !isAbsent(mapping)) {
            throw new WorkloadException(
                    (path.isEmpty() ? "a workload" : path) + " must be a mapping of keys to values");
        }
        Section section = new Section(path, mapping);
        T value = reader.apply(section);
        section.refuseUnknownKeys();
        return value;
    }

    <T> T section(String key, Function<Section, T> reader) {
        return read(pathOf(key), value(key), reader);
    }

    <T> List<T> list(String key, Function<Section, T> reader) {
        JsonNode items = value(key);
        check(items.isArray() || isAbsent(items), key, "a list");
        return IntStream.range(0, items.size())
                .mapToObj(i -> read(pathOf(key) + "[" + i + "]", items.get(i), reader))
                .toList();
    }

    List<String> keys() {
        return mapping.properties().stream().map(Map.Entry::getKey).toList();
    }

    boolean has(String key) {
        return !isAbsent(value(key));
    }

    String text(String key) {
        check(has(key) && value(key).isValueNode(), key, "a word");
        return value(key).asText();
    }

    String text(String key, String fallback) {
        return has(key) ? text(key) : fallback;
    }

    long whole(String key, long fallback) {
        check(!has(key) || value(key).isIntegralNumber(), key, "a whole number");
        return has(key) ? value(key).asLong() : fallback;
    }

    /** A fallback below {@code least} makes the key required. */
    int count(String key, int least, int fallback) {
        long count = whole(key, fallback);
        check(count >= least && count <= Integer.MAX_VALUE, key, "a whole number of at least " + least);
        return (int) count;
    }

    double number(String key) {
        check(value(key).isNumber() && value(key).asDouble() >= 0, key, "a number that isn't negative");
        return value(key).asDouble();
    }

    double number(String key, double fallback) {
        return has(key) ? number(key) : fallback;
    }

    double share(String key) {
        check(
                value(key).isNumber()
                        && value(key).asDouble() >= 0
                        && value(key).asDouble() <= 1,
                key,
                "a share from 0 to 1");
        return number(key);
    }

    double share(String key, double fallback) {
        return has(key) ? share(key) : fallback;
    }

    boolean flag(String key) {
        check(!has(key) || value(key).isBoolean(), key, "true or false");
        return value(key).asBoolean();
    }

    Duration duration(String key) {
        try {
            String text = value(key).asText();
            return text.equals("0") ? Duration.ZERO : Durations.parse(text);
        } catch (IllegalArgumentException e) {
            throw wrong(key, "a duration such as 250ms, 8s or 2m");
        }
    }

    Duration duration(String key, Duration fallback) {
        return has(key) ? duration(key) : fallback;
    }

    <E extends Enum<E>> E choice(String key, List<E> choices) {
        List<String> names = choices.stream()
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
        int index = names.indexOf(value(key).asText());
        check(index >= 0, key, "one of " + String.join(", ", names));
        return choices.get(index);
    }

    void check(boolean holds, String key, String rule) {
        if (!holds) {
            throw wrong(key, rule);
        }
    }

    WorkloadException wrong(String key, String rule) {
        String found = has(key) ? "can't be " + value(key) : "is needed";
        return new WorkloadException("%s %s: it must be %s".formatted(pathOf(key), found, rule));
    }

    WorkloadException wrong(String complaint) {
        return new WorkloadException(path + " " + complaint + ", but its keys are " + String.join(", ", keys()));
    }

    private void refuseUnknownKeys() {
        for (String key : keys()) {
            if (!asked.contains(key)) {
                throw new WorkloadException(
                        "unknown key %s; the keys here are %s".formatted(pathOf(key), String.join(", ", asked)));
            }
        }
    }

    private JsonNode value(String key) {
        asked.add(key);
        return mapping.path(key);
    }

    private String pathOf(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    private static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }
}
