package io.cleave.core.coordinator.state;

import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.Locale;

/** The edits that the coordinator makes to a split's record. */
public final class SplitEdits {
    private SplitEdits() {}

    public static Split intent(long id, Partition parent, List<Child> children, Split.Terms terms, long atMs) {
        return new Split(
                id,
                parent.id(),
                parent.owner(),
                Phase.INTENT,
                children,
                terms,
                0,
                new Split.Timeline(atMs, 0, 0, 0, ""));
    }

    public static Child withDestination(Child child, Incarnation destination) {
        return new Child(
                child.partition(),
                child.range(),
                destination,
                child.stagedIn(),
                child.topics(),
                child.copied(),
                child.load());
    }

    public static Child withCopied(Child child, long copied) {
        return new Child(
                child.partition(),
                child.range(),
                child.destination(),
                child.stagedIn(),
                child.topics(),
                copied,
                child.load());
    }

    public static Split withProgress(Split split, List<Child> children, long stalledMs) {
        return new Split(
                split.id(),
                split.parent(),
                split.source(),
                split.phase(),
                children,
                split.terms(),
                stalledMs,
                split.timeline());
    }

    /** If the heir was itself a destination, that child is left with the dead one, and so gets another when it can. */
    public static Split withSource(Split split, Incarnation heir) {
        List<Child> children = split.children().stream()
                .map(child -> child.destination().equals(heir) ? withDestination(child, split.source()) : child)
                .toList();
        return new Split(
                split.id(),
                split.parent(),
                heir,
                split.phase(),
                children,
                split.terms(),
                split.stalledMs(),
                split.timeline());
    }

    public static Split withTerms(Split split, int topicsPerSecond, boolean held) {
        Split.Terms was = split.terms();
        Split.Terms terms = new Split.Terms(topicsPerSecond, held, was.mergeWith(), was.requestedBy(), was.key());
        return new Split(
                split.id(),
                split.parent(),
                split.source(),
                split.phase(),
                split.children(),
                terms,
                split.stalledMs(),
                split.timeline());
    }

    public static Split cutOver(Split split, long atMs) {
        return advanced(
                split, Phase.CUTOVER, new Split.Timeline(split.timeline().intentAtMs(), atMs, 0, 0, ""));
    }

    public static Split withPause(Split split, long pauseMicros) {
        Split.Timeline was = split.timeline();
        long longest = Math.max(was.pauseMicros(), pauseMicros);
        return advanced(split, split.phase(), new Split.Timeline(was.intentAtMs(), was.cutoverAtMs(), 0, longest, ""));
    }

    public static Split ended(Split split, Phase phase, long atMs, String ending) {
        Split.Timeline was = split.timeline();
        return advanced(
                split, phase, new Split.Timeline(was.intentAtMs(), was.cutoverAtMs(), atMs, was.pauseMicros(), ending));
    }

    public static String name(Split split) {
        return split.kind().name().toLowerCase(Locale.ROOT) + " " + split.id();
    }

    private static Split advanced(Split split, Phase phase, Split.Timeline timeline) {
        return new Split(
                split.id(), split.parent(), split.source(), phase, split.children(), split.terms(), 0, timeline);
    }
}
