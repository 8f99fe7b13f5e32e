package io.cleave.core.access;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * The topics and groups that a client token opens, as prefixes of their names. The empty prefix matches every name, and
 * an empty list matches none.
 */
public record Scope(
        List<String> read, List<String> write, List<String> manage, List<String> groups, List<String> describeGroups) {
    public static final Scope NOTHING = new Scope(List.of(), List.of(), List.of(), List.of(), List.of());
    public static final Scope EVERYTHING = under("");

    public Scope {
        read = List.copyOf(read);
        write = List.copyOf(write);
        manage = List.copyOf(manage);
        groups = List.copyOf(groups);
        describeGroups = List.copyOf(describeGroups);
    }

    /** Every permission, for the topics and groups with one prefix. */
    public static Scope under(String prefix) {
        List<String> only = List.of(prefix);
        return new Scope(only, only, only, only, List.of());
    }

    public boolean permits(Permission permission, String name) {
        return switch (permission) {
            case DESCRIBE -> matches(read, name) || matches(write, name) || matches(manage, name);
            case READ -> matches(read, name);
            case WRITE -> matches(write, name);
            case MANAGE -> matches(manage, name);
            case DESCRIBE_GROUP, DESCRIBE_TRANSACTIONAL_ID -> matches(groups, name) || matches(describeGroups, name);
            case USE_GROUP, USE_TRANSACTIONAL_ID -> matches(groups, name);
        };
    }

    public boolean isEverything() {
        return read.contains("") && write.contains("") && manage.contains("") && groups.contains("");
    }

    /** The prefixes of the topics that start with {@code wanted} and may be listed. */
    public List<String> visibleUnder(String wanted) {
        if (permits(Permission.DESCRIBE, wanted)) {
            return List.of(wanted);
        }
        return Stream.of(read, write, manage)
                .flatMap(List::stream)
                .filter(prefix -> prefix.startsWith(wanted))
                .distinct()
                .sorted()
                .toList();
    }

    public List<String> allPrefixes() {
        return Stream.of(read, write, manage, groups, describeGroups)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Such as {@code read billing.* shared.*; write billing.*}. */
    public String describe() {
        if (isEverything()) {
            return "everything";
        }
        StringJoiner text = new StringJoiner("; ").setEmptyValue("nothing");
        describe(text, "read", read);
        describe(text, "write", write);
        describe(text, "manage", manage);
        describe(text, "groups", groups);
        describe(text, "describe groups", describeGroups);
        return text.toString();
    }

    private static void describe(StringJoiner text, String what, List<String> prefixes) {
        if (!prefixes.isEmpty()) {
            text.add(what + " " + String.join("* ", prefixes) + "*");
        }
    }

    public static boolean matches(List<String> prefixes, String name) {
        for (int i = 0; i < prefixes.size(); i++) {
            if (name.startsWith(prefixes.get(i))) {
                return true;
            }
        }
        return false;
    }
}
