package io.cleave.core.load;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionalIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The load of one topic, group or tenant. */
public record NamedLoad(String name, Load load) {
    public static final NamedLoad NONE = new NamedLoad("", Load.NONE);

    /** No topic's label begins like either of these. */
    public static final String GROUP_PREFIX = "consumer group ";

    public static final String TRANSACTOR_PREFIX = "transactional id ";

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

    /** A transactional id counts as one. */
    public boolean isGroup() {
        return name.startsWith(GROUP_PREFIX) || name.startsWith(TRANSACTOR_PREFIX);
    }

    /** Its place on the ring, unless it is a tenant. */
    public static long hashOf(String name) {
        if (name.startsWith(TRANSACTOR_PREFIX)) {
            return TransactionalIds.hash(name.substring(TRANSACTOR_PREFIX.length()));
        }
        return name.startsWith(GROUP_PREFIX)
                ? GroupIds.hash(name.substring(GROUP_PREFIX.length()))
                : PartitionRef.labelled(name).hash();
    }

    /** Of a topic or a group, such as "topic orders" or "consumer group billing". */
    public String subject() {
        return isGroup() ? name : "topic " + name;
    }
}
