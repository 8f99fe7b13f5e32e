package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.MemberRules;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.List;

/** The requests that declare and remove families of topics. Repeating one changes nothing more. */
final class FamilyChanges {
    /** An owner compares each name that it lists with every prefix. */
    private static final int MAX_FAMILIES = 64;

    private final CommitDraft draft;
    private final Table table;
    private final Runnable pollOwners;

    /** @param pollOwners throws until no owner will delete anything by this version of the table */
    FamilyChanges(CommitDraft draft, Table table, Runnable pollOwners) {
        this.draft = draft;
        this.table = table;
        this.pollOwners = pollOwners;
    }

    /** It takes nothing from a family that is declared already, so a script that is run again can't stop a feed. */
    OperatorAnswer add(OperatorRequest.AddFamily request) {
        Family family = entryAfter(request);
        checkForm(family);
        if (table.families().contains(family)) {
            return answerWith(family);
        }
        checkAgainstTable(family);
        change(family, request.confirmed());
        if (family.feed().isPresent()) {
            spendFeedsUnder(family);
        }
        draft.because("the topics under '" + family.prefix() + "' are "
                + (family.unlisted() ? "an unlisted family" : "a family")
                + (family.feed().isPresent() ? " with a feed" : "")
                + describeRetention(family, table));
        return answerWith(family);
    }

    /** It also forgets the retention of a carrier that has gone. */
    OperatorAnswer remove(OperatorRequest.RemoveFamily request) {
        Family removed = table.familyEntry(request.prefix());
        Family.Notes notes = removed.notes();
        if (removed.feed().isPresent() && table.formatLevel() >= FormatLevel.FIFTH) {
            notes = notes.withRemovedFeed(removed.feedLife(), false);
        }
        Family left = new Family(request.prefix(), false)
                .with(notes.carrierPartitions() > 0 ? notes : notes.withCarrierRetention(0));
        if (!left.equals(removed)) {
            change(left, request.confirmed());
            draft.because("the topics under '" + request.prefix() + "' are no longer a family");
        }
        return answerWith(left);
    }

    static void put(Family entry, CommitDraft draft) {
        boolean isEmpty = !entry.isDeclared() && entry.notes().equals(Family.Notes.NONE);
        draft.add(isEmpty ? new Change.DropFamily(entry.prefix()) : new Change.PutFamily(entry));
    }

    /** For a draft that puts the entry. Owners' sweeps so far have passed over any member that must now outlive the logs. */
    static void keepFromExpiry(Family entry, CommitDraft draft, Table table) {
        MemberRules before = MemberRules.of(table);
        if (before.with(entry).beginToKeep(before, table.logRetention().ageMs())) {
            // Any change of the retention voids those sweeps, and stops expiry that is under way.
            draft.add(table.rounds().gated() ? new Change.PutRetention(table.retention()) : new Change.GateExpiry());
        }
    }

    /** Empty if the members go by the cluster's. */
    static String describeRetention(Family entry, Table table) {
        long retentionMs = MemberRules.of(table).with(entry).retentionMsOf(entry.prefix());
        long emptyMs = entry.members().deleteEmptyAfterMs();
        return !entry.members().hasRetention()
                        && retentionMs == table.retention().ageMs()
                ? ""
                : ", whose members keep records " + Family.Members.describe(retentionMs)
                        + (emptyMs == Family.Members.UNSET
                                ? ""
                                : " and go once empty " + Family.Members.describe(emptyMs));
    }

    private Family entryAfter(OperatorRequest.AddFamily request) {
        Family asked = request.family();
        Family known = table.familyEntry(asked.prefix());
        Family.Members members = request.applyTo(known.members());
        Family.Notes notes = asked.feed().isPresent() ? known.notes().withRemovedFeed(0, false) : known.notes();
        return new Family(
                        asked.prefix(),
                        asked.unlisted() || known.unlisted(),
                        asked.feed().or(known::feed))
                .with(members)
                .with(members.hasRetention() ? notes.withCarrierRetention(0) : notes);
    }

    private static void checkForm(Family family) {
        if (!TopicNames.isLegal(family.prefix())) {
            throw RefusedException.invalid("a family's prefix must be the start of a topic's name, and not empty");
        }
        Family.Members members = family.members();
        if (!(isValidTime(members.retentionMs()) || members.retentionMs() == Family.Members.FOR_EVER)
                || !isValidTime(members.deleteEmptyAfterMs())) {
            throw RefusedException.invalid("a family's times are from 1s to 36500d");
        }
        if (members.deleteEmptyAfterMs() != Family.Members.UNSET && !members.hasRetention()) {
            throw RefusedException.invalid("a family that deletes empty members needs a retention of its own");
        }
        if (!family.isDeclared()) {
            throw RefusedException.invalid(
                    "a family must be unlisted, or have a feed or a retention, since it would otherwise change nothing");
        }
        if (family.feed()
                .filter(feed ->
                        feed.life() <= 0 || feed.partitions() < 1 || feed.partitions() > TopicNames.MAX_PARTITIONS)
                .isPresent()) {
            throw RefusedException.invalid("a feed needs its topic's id and its number of partitions");
        }
    }

    private static boolean isValidTime(long ms) {
        return ms == Family.Members.UNSET || new Retention(ms, Retention.UNLIMITED).isValid();
    }

    private void checkAgainstTable(Family family) {
        int level = family.formatLevel();
        if (table.formatLevel() < level) {
            String what = family.feed().isPresent() ? "feeds" : "families";
            throw RefusedException.conflict(
                    "%s need format level %d; upgrade every process, and then run 'cleave format raise'"
                            .formatted(family.members().hasRetention() ? "a family's settings" : what, level));
        }
        List<Family> others = table.families().stream()
                .filter(other -> !other.prefix().equals(family.prefix()))
                .toList();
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
        Family.Notes known = table.familyEntry(family.prefix()).notes();
        if (known.isRemovedFeedSpent() && known.removedFeedLife() == family.feedLife()) {
            throw RefusedException.conflict(
                    "another family's feed has covered these topics since, so %s would get their records again; delete it first"
                            .formatted(Family.feedName(family.prefix())));
        }
    }

    private void change(Family entry, boolean confirmed) {
        MemberRules before = MemberRules.of(table);
        MemberRules after = before.with(entry);
        String prefix = entry.prefix();
        if (after.keepLessThan(before) && !confirmed) {
            throw RefusedException.conflict(
                    "the topics under '%s' keep records %s, and would keep them %s. That deletes records, so it must be confirmed with --yes"
                            .formatted(
                                    prefix,
                                    Family.Members.describe(before.retentionMsOf(prefix)),
                                    Family.Members.describe(after.retentionMsOf(prefix))));
        }
        Family.Members earlier = table.familyEntry(prefix).members();
        if (before.keepLessThan(after) || (earlier.hasRetention() && !earlier.equals(entry.members()))) {
            pollOwners.run();
        }
        keepFromExpiry(entry, draft, table);
        put(entry, draft);
    }

    private void spendFeedsUnder(Family family) {
        for (Family entry : table.familyEntries()) {
            long life = entry.notes().removedFeedLife();
            if (life != 0 && entry.overlaps(family) && !entry.prefix().equals(family.prefix())) {
                put(entry.with(entry.notes().withRemovedFeed(life, true)), draft);
            }
        }
    }

    private OperatorAnswer answerWith(Family entry) {
        return new OperatorAnswer.OfFamilies(MemberRules.of(table).with(entry).entries().stream()
                .filter(each -> each.concernsMembers(table.retention()))
                .sorted(Comparator.comparing(Family::prefix))
                .toList());
    }
}
