package io.cleave.core.load;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The load of one topic, group or tenant. */
public record NamedLoad(String name, Load load) {
    public static final NamedLoad NONE = new NamedLoad("", Load.NONE);

    /** No topic's label begins like this. */
    public static final String GROUP_PREFIX = "consumer group ";

    /** Adds up those of one name, and gives the heaviest first. */
    public static List<NamedLoad> heaviest(Stream<NamedLoad> all, int count) {
        Map<String, Load> sums =
                all.collect(Collectors.toMap(NamedLoad::name, NamedLoad::load, Load::plus, TreeMap::new));
        return sums.entrySet().stream()
                .map(sum -> new NamedLoad(sum.getKey(), sum.getValue()))
                .sorted(Comparator.comparingDouble(NamedLoad::total).reversed())
                .limit(count)
                .toList();
    }

    public double total() {
        return load.total();
    }

    public boolean isGroup() {
        return name.startsWith(GROUP_PREFIX);
    }

    /** Of a topic or a group, such as "topic orders" or "consumer group billing". */
    public String subject() {
        return isGroup() ? name : "topic " + name;
    }
}
