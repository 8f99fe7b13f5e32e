package io.cleave.lab.traffic;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.history.Entry;
import io.cleave.lab.workload.Workload;
import io.cleave.lab.workload.WorkloadException;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's topics, numbered from 0: each hot partition's, then the rest, then those made while traffic runs. Every load
 * machine works out the same plan, and keeps the names of its own share.
 */
final class TopicPlan {
    /**
     * A hot partition's topics, or the rest, the busiest first.
     *
     * @param share of all traffic
     */
    record Group(int first, int count, double share, int history, boolean hot, LongPredicate holds) {}

    private final Share share;
    private final int initial;
    private final int total;
    private final List<Group> groups;
    private final List<Workload.Hot> hotSpecs;
    private final List<HashRange> hotRanges;
    private final String[] names;
    private final boolean[] hot;

    /** For each topic, the hot partition in whose focus it lies. */
    private final Workload.@Nullable Hot[] focused;

    private final Object2IntMap<String> numbers = new Object2IntOpenHashMap<>();

    TopicPlan(Workload workload, Share share, List<HashRange> hotRanges) {
        this.share = share;
        Workload.Traffic traffic = workload.traffic();
        double seconds = traffic.warmup().plus(traffic.duration()).toMillis() / 1000.0;
        initial = workload.topics().count();
        total = initial + (int) (traffic.newTopicsPerSecond() * seconds);
        groups = groupsOf(workload, hotRanges);
        names = new String[total / share.count() + 1];
        hot = new boolean[names.length];
        focused = new Workload.Hot[names.length];
        hotSpecs = workload.topics().hot();
        this.hotRanges = hotRanges;
        numbers.defaultReturnValue(-1);

        // New topics follow the traffic, so that some are born in a range that is being split.
        Weights byShare = new Weights(groups.stream().mapToDouble(Group::share).toArray());
        SplittableRandom random = new SplittableRandom(workload.seed());
        int[] groupOfNew = IntStream.range(initial, total)
                .map(topic -> byShare.draw(random))
                .toArray();
        NamePattern pattern = new NamePattern(workload.topics().name(), workload.seed(), share);
        for (int i = 0; i < groups.size(); i++) {
            int index = i;
            Group group = groups.get(index);
            IntStream born = IntStream.range(initial, total).filter(topic -> groupOfNew[topic - initial] == index);
            name(
                    index,
                    IntStream.concat(IntStream.range(group.first(), group.first() + group.count()), born)
                            .toArray(),
                    pattern);
        }
    }

    /** Drawn from the seed, on different nodes as far as there are enough. */
    static List<Partition> hotPartitions(Workload workload, Table table) {
        List<Partition> candidates = new ArrayList<>(table.partitions());
        Collections.shuffle(candidates, new Random(workload.seed()));
        Map<Integer, Integer> taken = new HashMap<>();
        List<Partition> chosen = new ArrayList<>();
        while (chosen.size() < workload.topics().hot().size()) {
            Partition next = Collections.min(
                    candidates,
                    Comparator.comparingInt(
                            each -> taken.getOrDefault(each.owner().node(), 0)));
            candidates.remove(next);
            taken.merge(next.owner().node(), 1, Integer::sum);
            chosen.add(next);
        }
        return chosen;
    }

    private static List<Group> groupsOf(Workload workload, List<HashRange> hotRanges) {
        Workload.Topics topics = workload.topics();
        double hotShare = topics.hot().stream().mapToDouble(Workload.Hot::share).sum();
        int rest = topics.count()
                - topics.hot().stream().mapToInt(Workload.Hot::topics).sum();
        if (rest > 0 && hotRanges.size() == workload.cluster().partitions()) {
            throw new WorkloadException("topics.count leaves " + rest + " topics over, but every partition is hot");
        }
        List<Group> groups = new ArrayList<>();
        int first = 0;
        for (int i = 0; i < hotRanges.size(); i++) {
            Workload.Hot hot = topics.hot().get(i);
            double share = rest > 0 ? hot.share() : hotShare > 0 ? hot.share() / hotShare : 1.0 / hotRanges.size();
            groups.add(new Group(first, hot.topics(), share, hot.history(), true, hotRanges.get(i)::contains));
            first += hot.topics();
        }
        if (rest > 0) {
            LongPredicate elsewhere = hash -> hotRanges.stream().noneMatch(range -> range.contains(hash));
            groups.add(new Group(first, rest, Math.max(0, 1 - hotShare), topics.history(), false, elsewhere));
        }
        return groups;
    }

    private void name(int index, int[] topics, NamePattern pattern) {
        Group group = groups.get(index);
        int[] own = Arrays.stream(topics)
                .filter(topic -> topic % share.count() == share.index())
                .toArray();
        long[] found = pattern.search(group.holds(), own.length);
        for (int i = 0; i < own.length; i++) {
            String name = pattern.name(found[i]);
            if (!TopicNames.isLegal(name)) {
                throw new WorkloadException("topics.name gives '" + name + "', but " + TopicNames.RULE);
            }
            names[own[i] / share.count()] = name;
            hot[own[i] / share.count()] = group.hot();
            numbers.put(name, own[i]);
            if (group.hot() && isInFocus(index, TopicNames.hash(name))) {
                focused[own[i] / share.count()] = hotSpecs.get(index);
            }
        }
    }

    private boolean isInFocus(int index, long hash) {
        HashRange range = hotRanges.get(index);
        return new HashRange(range.first(), hash).share() <= hotSpecs.get(index).focus() * range.share();
    }

    /** Empty if it has the traffic's. */
    List<Workload.Size> sizesOf(int topic) {
        Workload.Hot spec = focused[topic / share.count()];
        return spec == null ? List.of() : spec.sizes();
    }

    int furtherReadersOf(int topic) {
        Workload.Hot spec = focused[topic / share.count()];
        return spec == null ? 0 : spec.readers();
    }

    List<Group> groups() {
        return groups;
    }

    /** How many topics there are before traffic starts, which is also the number of the first new one. */
    int initial() {
        return initial;
    }

    int total() {
        return total;
    }

    /** This machine's topics among those from {@code first} to just before {@code end}. */
    IntStream own(int first, int end) {
        return IntStream.range(first, end).filter(topic -> topic % share.count() == share.index());
    }

    /**
     * This machine's part of about {@code count} topics, spread evenly over each group from its busiest topic to its
     * quietest. The groups have a part in proportion to their size, and no group goes without.
     */
    IntStream sample(int count) {
        double fraction = Math.min(1, (double) count / initial);
        return groups.stream()
                .flatMapToInt(group -> {
                    long taken = count == 0 ? 0 : Math.max(1, Math.round(group.count() * fraction));
                    return LongStream.range(0, taken).mapToInt(i -> group.first() + (int) (i * group.count() / taken));
                })
                .filter(topic -> topic % share.count() == share.index());
    }

    /** An id for a consumer group that lies in a hot partition if the topic does, and in the same one. */
    String groupIdBeside(int topic, int life) {
        return nameBeside(topic, "lab-" + topic + "-" + life + "-", GroupIds::hash);
    }

    /** The same for any kind of name. */
    String nameBeside(int topic, String prefix, ToLongFunction<String> hash) {
        Group home = groups.stream()
                .filter(group -> topic < group.first() + group.count())
                .findFirst()
                .orElseThrow();
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(id -> home.holds().test(hash.applyAsLong(id)))
                .findFirst()
                .orElseThrow();
    }

    String nameOf(int topic) {
        return names[topic / share.count()];
    }

    int numberOf(String name) {
        return numbers.getInt(name);
    }

    Entry.Named entryOf(int topic) {
        return new Entry.Named(topic, nameOf(topic), TopicNames.hash(nameOf(topic)), hot[topic / share.count()]);
    }
}
