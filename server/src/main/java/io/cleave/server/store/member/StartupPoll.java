package io.cleave.server.store.member;

import io.cleave.server.store.MemberStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The answers that a starting member got, its own included, and what they allow it to do.
 *
 * <p>A commit is on a majority of the disks, so any majority of honest members includes one that has it. A member that
 * has just started can't know that it is honest. Empty disks never count, and one of the restarted members is assumed
 * to have been rolled back. With three members that takes two that have kept running, or all three; with five, three
 * that have kept running, or any four.
 */
record StartupPoll(int members, List<MemberStatus> answers) {
    /**
     * The members that belong to another store than {@code own} does. A member that doesn't know its store goes by the one
     * that most members name, and may then be in the list itself.
     */
    List<MemberStatus> foreignTo(MemberStatus own) {
        List<MemberStatus> named = answers.stream()
                .filter(each -> each.knowsItsStore() && !each.countsOtherMembersThan(own))
                .toList();
        MemberStatus ours = own.identity().recorded()
                ? own
                : named.stream()
                        .filter(each -> !each.isForeignTo(own))
                        .max(Comparator.comparingLong((MemberStatus each) -> named.stream()
                                        .filter(other -> !other.isForeignTo(each))
                                        .count())
                                .thenComparing(each -> each.identity().recorded()))
                        .orElse(own);
        return answers.stream()
                .filter(each -> each.isForeignTo(ours) || each.isForeignTo(own))
                .toList();
    }

    boolean agreesWith(MemberStatus candidate) {
        return answers.stream().noneMatch(candidate::isForeignTo);
    }

    /** The id that these members have recorded, if any has. Leave out the foreign ones first. */
    Optional<String> storeId() {
        return answers.stream()
                .map(MemberStatus::identity)
                .filter(MemberStatus.Identity::recorded)
                .map(MemberStatus.Identity::storeId)
                .findFirst();
    }

    /**
     * Whether {@code own} is left from a founding that was interrupted before the first transaction, after which a majority
     * founded the store again under another id.
     */
    boolean showsAbandonedFounding(MemberStatus own) {
        if (!own.identity().recorded() || own.zxid() > 0) {
            return false;
        }
        return answers.stream()
                        .filter(each -> each.identity().recorded() && !each.countsOtherMembersThan(own))
                        .filter(each -> each.isForeignTo(own) && each.isAheadOf(own))
                        .count()
                > members / 2;
    }

    StartupPoll without(List<MemberStatus> ignored) {
        return new StartupPoll(
                members,
                answers.stream().filter(each -> !ignored.contains(each)).toList());
    }

    /**
     * The running members that keep a bequest for {@code own}, and the answer of the process that left it. That stands in for the
     * answer of {@code own} only while this has acknowledged nothing itself.
     */
    StartupPoll bequeathedTo(MemberStatus own) {
        List<MemberStatus> keepers = answers.stream()
                .filter(each -> each.id() != own.id() && each.trust() == MemberStatus.Trust.CAUGHT_UP)
                .filter(each ->
                        each.bequestOf(own.id()).filter(it -> it.isOpenTo(own)).isPresent())
                .toList();
        List<MemberStatus> lastWords = keepers.stream()
                .map(each -> each.bequestOf(own.id()).orElseThrow().asAnswer())
                .distinct()
                .toList();
        return new StartupPoll(
                members,
                lastWords.size() == 1
                        ? Stream.concat(keepers.stream(), lastWords.stream()).toList()
                        : List.of());
    }

    /** Whether some member that answered certainly holds every commit. */
    boolean isConclusive() {
        if (isFounding()) {
            return true;
        }
        long withData = answers.stream().filter(MemberStatus::hasData).count();
        // When everybody has answered, there is no better copy to wait for.
        boolean mayHideBetter = answers.size() < members && count(MemberStatus.Trust.RESTARTED) > 0;
        return withData - (mayHideBetter ? 1 : 0) >= members - members / 2;
    }

    /**
     * Among founders ZooKeeper prefers the highest id. Another wins only while that one's vote is on its way. Its voters
     * may then still change their minds, which would leave it waiting for followers until it times out.
     */
    boolean isPrematureWinner(long winner) {
        return count(MemberStatus.Trust.FOUNDING) == members && winner != members;
    }

    /** A leader records its epoch before its followers do, so an interrupted founding leaves members with nothing else. */
    private boolean isFounding() {
        return answers.size() == members
                && answers.stream()
                        .allMatch(each -> each.trust() == MemberStatus.Trust.FOUNDING || each.hasOnlyAnEpoch());
    }

    /** Whether {@code candidate} certainly holds every commit. */
    boolean vouchesFor(MemberStatus candidate) {
        return new StartupPoll(
                        members,
                        answers.stream()
                                .filter(each -> !each.isAheadOf(candidate))
                                .toList())
                .isConclusive();
    }

    /** The most that can be said without a conclusive startup poll. */
    boolean knowsNoBetterThan(MemberStatus candidate) {
        return candidate.hasData() && answers.stream().noneMatch(each -> each.isAheadOf(candidate));
    }

    boolean foundData() {
        return answers.stream().anyMatch(each -> each.hasData() && !each.hasOnlyAnEpoch());
    }

    long highestPromise() {
        return answers.stream().mapToLong(MemberStatus::promisedEpoch).max().orElse(0);
    }

    List<Integer> absent() {
        return IntStream.rangeClosed(1, members)
                .filter(id -> answers.stream().noneMatch(each -> each.id() == id))
                .boxed()
                .toList();
    }

    private long count(MemberStatus.Trust trust) {
        return answers.stream().filter(each -> each.trust() == trust).count();
    }
}
