package io.cleave.core.bytes;

import io.cleave.core.Invariant;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Turns records into bytes and back, so that a table change or a peer message is declared once, as a record.
 *
 * <p>Components may be numbers, booleans, strings, byte arrays, enums, lists, records, or sealed interfaces of records.
 * They are written in order, so changing a record changes the format. Enum constants and sealed cases go by name, so
 * adding one doesn't. Nothing outside the declared type can be built from the bytes.
 */
public final class Codec {
    private static final int FORMAT = 1;

    private record Shape(BiConsumer<ByteWriter, Object> write, Function<ByteReader, Object> read) {}

    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return shapeOfClass(type);
        }
    };

    private Codec() {}

    public static <T> byte[] encode(Class<T> type, T value) {
        return encode(type, FORMAT, value);
    }

    /** For a type whose format has changed by itself. */
    public static <T> byte[] encode(Class<T> type, int format, T value) {
        ByteWriter out = new ByteWriter(128).int8(format);
        SHAPES.get(type).write().accept(out, value);
        return out.toBytes();
    }

    public static <T> T decode(Class<T> type, byte[] bytes) {
        return decode(type, FORMAT, bytes);
    }

    public static <T> T decode(Class<T> type, int knownFormat, byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int format = in.int8();
        if (format != knownFormat) {
            throw new MalformedException("%s is in format %d, and this version of Cleave reads only format %d"
                    .formatted(type.getSimpleName(), format, knownFormat));
        }
        T value = type.cast(SHAPES.get(type).read().apply(in));
        if (in.remaining() > 0) {
            throw new MalformedException(in.remaining() + " bytes left over after " + type.getSimpleName());
        }
        return value;
    }

    private static Shape shapeOf(Type type) {
        return type instanceof ParameterizedType list
                ? listOf(shapeOf(list.getActualTypeArguments()[0]))
                : SHAPES.get((Class<?>) type);
    }

    private static Shape shapeOfClass(Class<?> type) {
        if (type.isRecord()) {
            return recordOf(type);
        }
        if (type.isEnum()) {
            return enumOf(type);
        }
        if (type.isSealed()) {
            return casesOf(type);
        }
        return switch (type.getSimpleName()) {
            case "long", "Long" -> new Shape((out, value) -> out.signedVarint((long) value), ByteReader::signedVarint);
            case "int", "Integer" ->
                new Shape((out, value) -> out.signedVarint((int) value), in -> (int) in.signedVarint());
            case "boolean" -> new Shape((out, value) -> out.int8((boolean) value ? 1 : 0), in -> in.int8() != 0);
            case "double" ->
                new Shape(
                        (out, value) -> out.int64(Double.doubleToLongBits((double) value)),
                        in -> Double.longBitsToDouble(in.int64()));
            case "String" -> new Shape((out, value) -> out.string((String) value), ByteReader::string);
            case "byte[]" -> new Shape((out, value) -> out.sized((byte[]) value), ByteReader::sized);
            default -> throw new IllegalArgumentException("no encoding for " + type);
        };
    }

    private static Shape listOf(Shape element) {
        return new Shape(
                (out, value) -> {
                    List<?> list = (List<?>) value;
                    out.varint(list.size());
                    list.forEach(each -> element.write().accept(out, each));
                },
                in -> {
                    List<Object> list = new ArrayList<>();
                    for (int left = in.count(); left > 0; left--) {
                        list.add(element.read().apply(in));
                    }
                    return List.copyOf(list);
                });
    }

    private static Shape enumOf(Class<?> type) {
        Map<String, Object> constants = new HashMap<>();
        for (Object constant : type.getEnumConstants()) {
            constants.put(((Enum<?>) constant).name(), constant);
        }
        return new Shape((out, value) -> out.string(((Enum<?>) value).name()), in -> named(constants, in, type));
    }

    private static Shape casesOf(Class<?> type) {
        Map<String, Class<?>> cases = new HashMap<>();
        collectCases(type, cases);
        return new Shape(
                (out, value) -> SHAPES.get(value.getClass())
                        .write()
                        .accept(out.string(value.getClass().getSimpleName()), value),
                in -> SHAPES.get(named(cases, in, type)).read().apply(in));
    }

    private static void collectCases(Class<?> type, Map<String, Class<?>> cases) {
        for (Class<?> permitted : type.getPermittedSubclasses()) {
            if (permitted.isSealed()) {
                collectCases(permitted, cases);
            } else {
                Invariant.check(cases.put(permitted.getSimpleName(), permitted) == null, "two cases share a name");
            }
        }
    }

    private static <T> T named(Map<String, T> choices, ByteReader in, Class<?> type) {
        T choice = choices.get(in.string());
        if (choice == null) {
            throw new MalformedException("an unknown kind of " + type.getSimpleName());
        }
        return choice;
    }

    private static Shape recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Shape[] shapes = Arrays.stream(components)
                .map(each -> shapeOf(each.getGenericType()))
                .toArray(Shape[]::new);
        Method[] accessors =
                Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> constructor = (Constructor<?>) reflect(() -> type.getDeclaredConstructor(types));
        constructor.setAccessible(true);
        Method.setAccessible(accessors, true);
        return new Shape(
                (out, value) -> {
                    for (int i = 0; i < shapes.length; i++) {
                        Method accessor = accessors[i];
                        shapes[i].write().accept(out, reflect(() -> accessor.invoke(value)));
                    }
                },
                in -> {
                    Object[] values = new Object[shapes.length];
                    Arrays.setAll(values, i -> shapes[i].read().apply(in));
                    return reflect(() -> constructor.newInstance(values));
                });
    }

    private interface Reflection {
        Object call() throws ReflectiveOperationException;
    }

    private static Object reflect(Reflection reflection) {
        try {
            return reflection.call();
        } catch (InvocationTargetException refusedByConstructor) {
            throw new MalformedException(String.valueOf(refusedByConstructor.getCause()));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
