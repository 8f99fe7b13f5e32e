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

    static OperatorAnswer add(Family family, CommitDraft draft, Table table) {
        if (!TopicNames.isLegal(family.prefix())) {
            throw RefusedException.invalid("a family's prefix must be the start of a topic's name, and not empty");
        }
        if (!family.unlisted()) {
            throw RefusedException.invalid(
                    "a family must be declared unlisted, since it would otherwise change nothing");
        }
        if (table.families().contains(family)) {
            return new OperatorAnswer.OfFamilies(table.families());
        }
        if (table.formatLevel() < FormatLevel.SECOND) {
            throw RefusedException.conflict(
                    "families need format level 2; upgrade every process, and then run 'cleave format raise'");
        }
        for (Family other : table.families()) {
            if (other.overlaps(family)) {
                throw RefusedException.conflict("'%s' overlaps the family '%s', and no topic may be in two"
                        .formatted(family.prefix(), other.prefix()));
            }
        }
        if (table.families().size() >= MAX_FAMILIES) {
            throw RefusedException.conflict(
                    "a cluster has at most " + MAX_FAMILIES + " families; use shorter prefixes");
        }
        draft.add(new Change.PutFamily(family));
        draft.because("the topics under '" + family.prefix() + "' are an unlisted family");
        return new OperatorAnswer.OfFamilies(Stream.concat(table.families().stream(), Stream.of(family))
                .sorted(Comparator.comparing(Family::prefix))
                .toList());
    }

    static OperatorAnswer remove(String prefix, CommitDraft draft, Table table) {
        List<Family> others = table.families().stream()
                .filter(family -> !family.prefix().equals(prefix))
                .toList();
        if (others.size() < table.families().size()) {
            draft.add(new Change.DropFamily(prefix));
            draft.because("the topics under '" + prefix + "' are no longer a family");
        }
        return new OperatorAnswer.OfFamilies(others);
    }
}
