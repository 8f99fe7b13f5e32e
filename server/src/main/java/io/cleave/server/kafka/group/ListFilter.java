package io.cleave.server.kafka.group;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The states or types that a ListGroups request wants. It may name very many, and groups have few, so each is looked up once. */
final class ListFilter {
    private final List<String> wanted;
    private final Map<String, Boolean> verdicts = new HashMap<>();

    ListFilter(List<String> wanted) {
        this.wanted = wanted;
    }

    boolean passes(String value) {
        return verdicts.computeIfAbsent(value, this::isWanted);
    }

    private boolean isWanted(String value) {
        return wanted.isEmpty() || wanted.stream().anyMatch(value::equalsIgnoreCase);
    }
}
