package io.cleave.core.rollback;

import io.cleave.core.access.Token;
import io.cleave.core.table.Change;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The settings that a new epoch takes over from the history that was given up, because going back would do harm of its
 * own: a shorter retention deletes records, an older list of tokens lets in those who were shut out, and older families end feeds.
 *
 * @param version of the table that they come from
 * @param tokens those that differ from the epoch's first table, revoked ones first
 * @param gated whether expiry went in rounds, so that the logs may hold records that must outlive them
 * @param families turn the first table's into the remembered ones
 */
public record LostSettings(
        long version, Retention retention, List<Token> tokens, boolean gated, List<Change> families) {
    /** What an epoch that goes on from this table gets if nobody remembers more. */
    public static LostSettings of(Snapshot table) {
        List<Change> families = table.families().stream()
                .filter(family -> !family.equals(family.keepingEverything()))
                .<Change>map(Change.PutFamily::new)
                .toList();
        return new LostSettings(
                table.version(), table.retention(), List.of(), table.rounds().gated(), families);
    }

    /**
     * @param remembered a table of an earlier epoch
     * @param firstTable the epoch's
     */
    public LostSettings with(Snapshot remembered, Snapshot firstTable) {
        if (remembered.version() <= version) {
            return this;
        }
        List<Token> firstTokens = firstTable.tokens();
        Map<String, Token> unmatched = new HashMap<>();
        firstTokens.forEach(token -> unmatched.put(token.digest(), token));
        List<Token> changed = new ArrayList<>();
        for (Token token : remembered.tokens()) {
            Token first = unmatched.remove(token.digest());
            if (first == null || (!first.revoked() && !first.equals(token))) {
                changed.add(token);
            }
        }
        // A table forgets only tokens that were revoked.
        firstTokens.stream()
                .filter(token -> !token.revoked() && unmatched.containsKey(token.digest()))
                .forEach(token -> changed.add(token.asRevoked()));
        changed.sort(Comparator.comparing(token -> !token.revoked()));
        return new LostSettings(
                remembered.version(),
                longerOf(retention, remembered),
                List.copyOf(changed),
                gated || remembered.rounds().gated(),
                changesBetween(firstTable.families(), remembered.families()));
    }

    /** Removals come first, so that no two families overlap on the way. */
    private static List<Change> changesBetween(List<Family> first, List<Family> remembered) {
        return Stream.<Change>concat(
                        first.stream()
                                .filter(each -> !remembered.contains(each))
                                .map(each -> new Change.DropFamily(each.prefix())),
                        remembered.stream()
                                .filter(each -> !first.contains(each))
                                .map(Change.PutFamily::new))
                .toList();
    }

    public LostSettings withTokens(List<Token> others) {
        return new LostSettings(version, retention, others, gated, families);
    }

    /** For when a node that may remember a longer retention hasn't been heard. */
    public LostSettings keepingEverything() {
        return new LostSettings(
                version,
                new Retention(Retention.LONGEST.ageMs(), Retention.UNLIMITED, retention.reclaimAfterMs()),
                tokens,
                gated,
                families.stream()
                        .map(change -> change instanceof Change.PutFamily put
                                ? new Change.PutFamily(put.family().keepingEverything())
                                : change)
                        .toList());
    }

    /** The remembered tokens that are revoked, and that servers with a table of those present ones would accept. */
    public static List<Token> revocationsMissingFrom(List<Token> present, List<Token> remembered) {
        if (remembered.isEmpty()) {
            return List.of();
        }
        Map<String, Boolean> isValid = new HashMap<>();
        present.forEach(token -> isValid.put(token.digest(), !token.revoked()));
        return remembered.stream()
                .filter(token -> token.revoked() && isValid.getOrDefault(token.digest(), token.inFile()))
                .toList();
    }

    /** For the epoch's first commit. */
    public List<Change> changes() {
        List<Change> changes = new ArrayList<>(List.of(new Change.PutRetention(retention)));
        tokens.forEach(token -> changes.add(new Change.PutToken(token)));
        if (gated) {
            changes.add(new Change.GateExpiry());
        }
        changes.addAll(families);
        return changes;
    }

    /** The same, for a table that may be from before the level was raised. */
    public List<Change> changesAt(int formatLevel) {
        List<Change> changes = changes();
        int needed = gated ? FormatLevel.THIRD : FormatLevel.FIRST;
        for (Change change : families) {
            needed = change instanceof Change.PutFamily put
                    ? Math.max(needed, put.family().formatLevel())
                    : needed;
        }
        if (tokens.stream().anyMatch(token -> !token.identities().isEmpty())) {
            needed = Math.max(needed, FormatLevel.EIGHTH);
        }
        if (formatLevel < needed) {
            changes.add(changes.size() - families.size(), new Change.RaiseFormatLevel(needed));
        }
        return changes;
    }

    /** The reverse of {@link #changes}. */
    public static LostSettings from(long version, List<Change> changes) {
        return new LostSettings(
                version,
                ((Change.PutRetention) changes.get(0)).retention(),
                changes.stream()
                        .filter(Change.PutToken.class::isInstance)
                        .map(change -> ((Change.PutToken) change).token())
                        .toList(),
                changes.contains(new Change.GateExpiry()),
                changes.stream()
                        .filter(change -> change instanceof Change.PutFamily || change instanceof Change.DropFamily)
                        .toList());
    }

    /** A longer age would bring topics under the size limit that the remembered one spared, so the limit then goes. */
    private static Retention longerOf(Retention one, Snapshot remembered) {
        Retention later = remembered.retention();
        boolean exposesTopics = remembered.rounds().gated() && one.sparesFewerThan(later);
        return new Retention(
                Math.max(one.ageMs(), later.ageMs()),
                one.limitsSize() && later.limitsSize() && !exposesTopics
                        ? Math.max(one.maxBytes(), later.maxBytes())
                        : Retention.UNLIMITED,
                later.reclaimAfterMs());
    }
}
