package io.cleave.cli.mirror;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The source's topics that are to have copies. Kafka's list of them is bounded, and unlisted families come a portion at a time. */
final class SourceTopics {
    private final Site site;
    private final Source source;
    private final Predicate<String> isChosen;
    private final Set<String> listed;
    private final Set<String> families;

    SourceTopics(Site site, Source source, Predicate<String> isChosen) {
        this.site = site;
        this.source = source;
        this.isChosen = isChosen;
        families = new TreeSet<>(site.unlistedFamilies());
        listed = Set.copyOf(site.consumer().listTopics().keySet());
        // One may have been declared or removed meanwhile.
        families.addAll(site.unlistedFamilies());
        families.removeIf(isChosen.negate());
    }

    /** In the order of their names. */
    List<String> listed() {
        return listed.stream().filter(this::isWanted).sorted().toList();
    }

    /** The prefixes of the unlisted ones. */
    Set<String> families() {
        return families;
    }

    /** Without the family's carriers and its feed, which are listed. */
    void forEachPortionOf(String family, Consumer<List<String>> action) {
        try (NamePages pages = new NamePages(site, source.settings())) {
            pages.forEach(family, names -> {
                List<String> members = names.stream()
                        .filter(name -> isWanted(name) && !listed.contains(name))
                        .toList();
                Lists.partition(members, Site.TOPICS_AT_ONCE).forEach(action);
            });
        }
    }

    /** Whether it is for {@link TopicCopier} to copy that topic's records. */
    boolean isLeftOut(String topic) {
        return source.isLeftOut(topic) || !listed.contains(topic);
    }

    private boolean isWanted(String topic) {
        return isChosen.test(topic) && !source.isInternal(topic);
    }
}
