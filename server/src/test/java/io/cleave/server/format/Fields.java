package io.cleave.server.format;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lists all that a record holds, as one {@code path = value} line for each number, text or flag. */
final class Fields {
    private static final Set<String> DEFAULTS = Set.of("", "0", "0.0", "false", "[]");

    private final List<String> lines = new ArrayList<>();

    private final List<String> values = new ArrayList<>();
    private final Set<String> used = new TreeSet<>();

    private Fields() {}

    static List<String> of(Object value) {
        Fields fields = new Fields();
        fields.add(value.getClass().getSimpleName(), value);
        return fields.lines;
    }

    /** The same without names. An enum's constant is given by its position. */
    static String valuesOf(Object value) {
        Fields fields = new Fields();
        fields.add("", value);
        return String.join(" ", fields.values);
    }

    /** The records and constants that occur in the values, and the fields that are set in any of them. */
    static Set<String> usedBy(List<?> values) {
        Fields fields = new Fields();
        fields.add("", values);
        return fields.used;
    }

    private static boolean isSet(Object value) {
        return !DEFAULTS.contains(textOf(value));
    }

    private static String textOf(Object value) {
        return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value.toString();
    }

    private void add(String path, Object value) {
        if (value instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.duplicate().get(bytes);
            add(path, bytes);
        } else if (value instanceof List<?> list) {
            for (int i = 0; i < list.size(); i++) {
                add(path + "[" + i + "]" + caseOf(list.get(i)), list.get(i));
            }
        } else if (value instanceof Record) {
            RecordComponent[] components = value.getClass().getRecordComponents();
            used.add(value.getClass().getName());
            if (components.length == 0) {
                lines.add(path + " = ()");
            }
            for (RecordComponent component : components) {
                Object part = read(component.getAccessor(), value);
                if (part == null) {
                    continue;
                }
                if (isSet(part)) {
                    used.add(value.getClass().getName() + "." + component.getName());
                }
                add(path + "." + component.getName() + caseOf(part), part);
            }
        } else if (value instanceof Enum<?> constant) {
            lines.add(path + " = " + constant.name());
            values.add("#" + constant.ordinal());
            used.add(constant.getDeclaringClass().getName() + "." + constant.name());
        } else {
            lines.add(path + " = " + textOf(value));
            values.add(textOf(value));
        }
    }

    private static String caseOf(Object value) {
        for (Class<?> implemented : value.getClass().getInterfaces()) {
            if (value instanceof Record && implemented.isSealed()) {
                return ":" + value.getClass().getSimpleName();
            }
        }
        return "";
    }

    private static @Nullable Object read(Method accessor, Object owner) {
        try {
            accessor.setAccessible(true);
            return accessor.invoke(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
