package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The requests that declare and remove families of topics. Repeating one changes nothing more. */
final class FamilyChanges {
    /** An owner compares each name that it lists with every prefix. */
    private static final int MAX_FAMILIES = 64;

    private FamilyChanges() {}

    /** It takes nothing from a family that is declared already, so a script that is run again can't stop a feed. */
    static OperatorAnswer add(Family asked, CommitDraft draft, Table table) {
        Family known = table.familyEntry(asked.prefix());
        Family family = new Family(
                        asked.prefix(),
                        asked.unlisted() || known.unlisted(),
                        asked.feed().or(known::feed))
                .with(asked.feed().isPresent() ? known.notes().withRemovedFeed(0, false) : known.notes());
        if (!TopicNames.isLegal(family.prefix())) {
            throw RefusedException.invalid("a family's prefix must be the start of a topic's name, and not empty");
        }
        if (!family.unlisted() && family.feed().isEmpty()) {
            throw RefusedException.invalid(
                    "a family must be unlisted or have a feed, since it would otherwise change nothing");
        }
        if (family.feed()
                .filter(feed ->
                        feed.life() <= 0 || feed.partitions() < 1 || feed.partitions() > TopicNames.MAX_PARTITIONS)
                .isPresent()) {
            throw RefusedException.invalid("a feed needs its topic's id and its number of partitions");
        }
        if (table.families().contains(family)) {
            return new OperatorAnswer.OfFamilies(table.families());
        }
        int level = family.formatLevel();
        if (table.formatLevel() < level) {
            throw RefusedException.conflict(
                    "%s need format level %d; upgrade every process, and then run 'cleave format raise'"
                            .formatted(family.feed().isPresent() ? "feeds" : "families", level));
        }
        List<Family> others = others(family.prefix(), table);
        for (Family other : others) {
            if (other.overlaps(family)) {
                throw RefusedException.conflict("'%s' overlaps the family '%s', and no topic may be in two"
                        .formatted(family.prefix(), other.prefix()));
            }
        }
        if (others.size() >= MAX_FAMILIES) {
            throw RefusedException.conflict(
                    "a cluster has at most " + MAX_FAMILIES + " families; use shorter prefixes");
        }
        if (known.notes().isRemovedFeedSpent() && known.notes().removedFeedLife() == family.feedLife()) {
            throw RefusedException.conflict(
                    "another family's feed has covered these topics since, so %s would get their records again; delete it first"
                            .formatted(Family.feedName(family.prefix())));
        }
        put(family, draft);
        if (family.feed().isPresent()) {
            spendFeedsUnder(family, draft, table);
        }
        draft.because("the topics under '" + family.prefix() + "' are "
                + (family.unlisted() ? "an unlisted family" : "a family")
                + (family.feed().isPresent() ? " with a feed" : ""));
        return new OperatorAnswer.OfFamilies(Stream.concat(others.stream(), Stream.of(family))
                .sorted(Comparator.comparing(Family::prefix))
                .toList());
    }

    static OperatorAnswer remove(String prefix, CommitDraft draft, Table table) {
        List<Family> others = others(prefix, table);
        if (others.size() < table.families().size()) {
            Family removed = table.familyEntry(prefix);
            boolean notesFeed = removed.feed().isPresent() && table.formatLevel() >= FormatLevel.FIFTH;
            put(
                    new Family(prefix, false)
                            .with(
                                    notesFeed
                                            ? removed.notes().withRemovedFeed(removed.feedLife(), false)
                                            : removed.notes()),
                    draft);
            draft.because("the topics under '" + prefix + "' are no longer a family");
        }
        return new OperatorAnswer.OfFamilies(others);
    }

    static void put(Family entry, CommitDraft draft) {
        boolean isEmpty = !entry.isDeclared() && entry.notes().equals(Family.Notes.NONE);
        draft.add(isEmpty ? new Change.DropFamily(entry.prefix()) : new Change.PutFamily(entry));
    }

    private static void spendFeedsUnder(Family family, CommitDraft draft, Table table) {
        for (Family entry : table.familyEntries()) {
            long life = entry.notes().removedFeedLife();
            if (life != 0 && entry.overlaps(family) && !entry.prefix().equals(family.prefix())) {
                put(entry.with(entry.notes().withRemovedFeed(life, true)), draft);
            }
        }
    }

    private static List<Family> others(String prefix, Table table) {
        return table.families().stream()
                .filter(family -> !family.prefix().equals(prefix))
                .toList();
    }
}
