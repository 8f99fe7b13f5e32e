package io.cleave.server.format;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Makes values of a record or a sealed interface by reflection, so that no field or case can be overlooked. Between
 * them the values use every case and enum constant. No field has its default everywhere, and no two are always equal.
 */
final class Specimens {
    private int counter;

    private Specimens() {}

    static List<?> of(Class<?> type) {
        if (type.isInterface()) {
            return Arrays.stream(type.getPermittedSubclasses())
                    .<Object>flatMap(each -> of(each).stream())
                    .toList();
        }
        return new Specimens().variants(type);
    }

    private List<?> variants(Type type) {
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return List.of(variants(list.getActualTypeArguments()[0]));
        }
        if (type instanceof ParameterizedType set && set.getRawType() == Set.class) {
            return List.of(new LinkedHashSet<>(variants(set.getActualTypeArguments()[0])));
        }
        if (type instanceof ParameterizedType map && map.getRawType() == Map.class) {
            Map<Object, Object> entries = new LinkedHashMap<>();
            Type[] types = map.getActualTypeArguments();
            variants(types[0])
                    .forEach(key -> entries.put(key, variants(types[1]).get(0)));
            return List.of(entries);
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isEnum()) {
            return List.of(plain.getEnumConstants());
        }
        if (plain.isSealed()) {
            return Arrays.stream(plain.getPermittedSubclasses())
                    .<Object>flatMap(each -> variants(each).stream())
                    .toList();
        }
        return plain.isRecord() ? records(plain) : List.of(scalar(plain, ++counter));
    }

    private static Object scalar(Class<?> type, int number) {
        return switch (type.getSimpleName()) {
            case "long", "Long" -> (long) number;
            case "int", "Integer" -> number;
            case "double", "Double" -> number + 0.5;
            case "String" -> "text" + number;
            case "byte[]" -> new byte[] {(byte) number, -1};
            case "ByteBuffer" -> ByteBuffer.wrap(new byte[] {(byte) number, -1});
            case "Duration" -> Duration.ofSeconds(number);
            case "UUID" -> new UUID(number, -number);
            default -> throw new IllegalArgumentException("teach Specimens to make a " + type);
        };
    }

    /** Only Cleave's client uses relays, and it never resumes. */
    private static boolean isResumption(RecordComponent component) {
        return component.getDeclaringRecord() == Append.class
                && component.getName().equals("resumes");
    }

    /** A record with narrow limits on its numbers gets a second try, with the smallest ones. */
    private List<?> records(Class<?> type) {
        try {
            return build(type);
        } catch (InvocationTargetException refused) {
            try {
                return new Specimens().build(type);
            } catch (InvocationTargetException again) {
                throw new IllegalArgumentException("teach Specimens to make a valid " + type, again);
            }
        }
    }

    private List<?> build(Class<?> type) throws InvocationTargetException {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        List<RecordComponent> flags = components.stream()
                .filter(each -> each.getType() == boolean.class)
                .filter(component -> !isResumption(component))
                .toList();
        List<List<?>> choices = new ArrayList<>();
        for (RecordComponent component : components) {
            if (component.getName().equals("formatLevel")) {
                choices.add(List.of(FormatLevel.FIRST)); // A table above this version's level is refused.
                continue;
            }
            if (type == Append.class && component.getName().equals("digest")) {
                choices.add(List.of(Append.NO_DIGEST)); // Only Cleave's client uses relays, and it needs none.
                continue;
            }
            if (type == Appended.class && component.getName().equals("appendTime")) {
                choices.add(
                        List.of(Appended.NO_TIME)); // Cleave's client doesn't report it, so relays don't pass it on.
                continue;
            }
            if (isResumption(component)) {
                choices.add(List.of(false));
                continue;
            }
            choices.add(
                    flags.contains(component)
                            ? IntStream.rangeClosed(0, flags.size())
                                    .mapToObj(i -> i == flags.indexOf(component))
                                    .toList()
                            : variants(component.getGenericType()));
        }
        List<Object> records = new ArrayList<>();
        int count = choices.stream().mapToInt(List::size).max().orElse(1);
        for (int i = 0; i < count; i++) {
            int variant = i;
            records.add(construct(
                    type,
                    choices.stream()
                            .map(each -> each.get(variant % each.size()))
                            .toArray()));
        }
        return records;
    }

    private static Object construct(Class<?> type, Object[] values) throws InvocationTargetException {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (NoSuchMethodException | InstantiationException | IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
