package io.cleave.server.store.member;

import static io.cleave.server.store.MemberStatus.Trust.CAUGHT_UP;
import static io.cleave.server.store.MemberStatus.Trust.EMPTY;
import static io.cleave.server.store.MemberStatus.Trust.FOUNDING;
import static io.cleave.server.store.MemberStatus.Trust.RESTARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.store.Bequest;
import io.cleave.server.store.MemberStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupPollTest {
    private static final long OLD = 1;
    private static final long COMMITTED = 2;

    /** What may have become of a member since one commit. */
    private enum Fate {
        HOLDS_IT(CAUGHT_UP, COMMITTED, true),
        HOLDS_IT_AND_RESTARTED(RESTARTED, COMMITTED, true),
        HOLDS_IT_AND_IS_AWAY(null, COMMITTED, true),
        LAGS(CAUGHT_UP, OLD, false),
        LAGS_AND_RESTARTED(RESTARTED, OLD, false),
        LAGS_AND_IS_AWAY(null, OLD, false),
        ROLLED_BACK(RESTARTED, OLD, true),
        WIPED(EMPTY, 0, true),
        WIPED_AND_TOLD_TO_FOUND(FOUNDING, 0, true);

        final MemberStatus.@Nullable Trust trust;
        final long zxid;
        final boolean acknowledged;

        Fate(MemberStatus.@Nullable Trust trust, long zxid, boolean acknowledged) {
            this.trust = trust;
            this.zxid = zxid;
            this.acknowledged = acknowledged;
        }

        boolean lostIt() {
            return acknowledged && zxid != COMMITTED;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void withOneBadDiskNoCopyThatLacksACommitIsEverVouchedFor(int members) {
        for (List<Fate> fates : everyCombination(members)) {
            boolean committed = fates.stream().filter(fate -> fate.acknowledged).count() > members / 2;
            if (!committed || fates.stream().filter(Fate::lostIt).count() > 1) {
                continue;
            }
            StartupPoll call = rollCall(fates);
            List<MemberStatus> vouched =
                    call.answers().stream().filter(call::vouchesFor).toList();
            assertThat(vouched).as("%s", fates).allMatch(standing -> standing.zxid() == COMMITTED);
            if (call.absent().isEmpty()) {
                assertThat(vouched).as("nobody is left to wait for: %s", fates).isNotEmpty();
            }
        }
    }

    @Test
    void afterAPowerLossItTakesAllOfThreeOrFourOfFive() {
        assertThat(restarted(1, 1).isConclusive()).isTrue();
        assertThat(restarted(3, 2).isConclusive()).isFalse();
        assertThat(restarted(3, 3).isConclusive()).isTrue();
        assertThat(restarted(5, 3).isConclusive()).isFalse();
        assertThat(restarted(5, 4).isConclusive()).isTrue();
    }

    @Test
    void aRestartedMemberAndOneThatKeptRunningAreEnough() {
        StartupPoll oneZoneBack = rollCall(List.of(Fate.HOLDS_IT, Fate.LAGS_AND_RESTARTED, Fate.HOLDS_IT_AND_IS_AWAY));

        KnownBug.stillShows(
                "restarted-member-waits-for-second-zone",
                () -> assertThat(oneZoneBack.isConclusive()).isTrue());
    }

    /** The first member has stopped, has left its bequest with some that were running, and has come back with any disk. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aBequestVouchesForNoCopyThatLacksACommit_howeverManyDisksAreBad(int members) {
        int vouchings = 0;
        for (List<Fate> fates : everyCombination(members)) {
            Fate own = fates.get(0);
            if (own.trust == null
                    || own.trust == CAUGHT_UP
                    || fates.stream().filter(fate -> fate.acknowledged).count() <= members / 2) {
                continue;
            }
            List<Bequest> left = List.of(new Bequest(1, 1, own.acknowledged ? COMMITTED : OLD, 1, Bequest.UNCLAIMED));
            List<MemberStatus> answers = rollCall(fates).answers().stream()
                    .map(each -> each.id() > 1 && each.id() <= 1 + members / 2 ? each.with(left) : each)
                    .toList();
            StartupPoll bequeathed = new StartupPoll(members, answers).bequeathedTo(answers.get(0));
            List<MemberStatus> vouched =
                    answers.stream().filter(bequeathed::vouchesFor).toList();
            assertThat(vouched).as("%s", fates).allMatch(standing -> standing.zxid() == COMMITTED);
            vouchings += vouched.size();
        }
        assertThat(vouchings).isPositive();
    }

    @Test
    void foundingTakesEveryMembersWord() {
        Fate founding = Fate.WIPED_AND_TOLD_TO_FOUND;
        assertThat(rollCall(List.of(founding, founding, founding)).isConclusive())
                .isTrue();
        for (Fate third : List.of(Fate.WIPED, Fate.HOLDS_IT_AND_IS_AWAY, Fate.LAGS)) {
            assertThat(rollCall(List.of(founding, founding, third)).isConclusive())
                    .isFalse();
        }
    }

    @Test
    void foundersWaitForTheHighestIdToWinAndOthersDoNot() {
        Fate founding = Fate.WIPED_AND_TOLD_TO_FOUND;
        StartupPoll founders = rollCall(List.of(founding, founding, founding));

        assertThat(IntStream.rangeClosed(1, 3).filter(founders::isPrematureWinner))
                .containsExactly(1, 2);
        assertThat(restarted(3, 3).isPrematureWinner(2)).isFalse();
    }

    private static StartupPoll restarted(int members, int present) {
        return rollCall(IntStream.range(0, members)
                .mapToObj(i -> i < present ? Fate.HOLDS_IT_AND_RESTARTED : Fate.HOLDS_IT_AND_IS_AWAY)
                .toList());
    }

    private static StartupPoll rollCall(List<Fate> fates) {
        List<MemberStatus> answers = new ArrayList<>();
        for (int i = 0; i < fates.size(); i++) {
            Fate fate = fates.get(i);
            if (fate.trust != null) {
                answers.add(new MemberStatus(
                        i + 1,
                        fate.trust,
                        Math.min(1, fate.zxid),
                        fate.zxid,
                        1,
                        "",
                        MemberStatus.Progress.NONE,
                        MemberStatus.Identity.UNKNOWN,
                        ""));
            }
        }
        return new StartupPoll(fates.size(), answers);
    }

    private static List<List<Fate>> everyCombination(int members) {
        if (members == 0) {
            return List.of(List.of());
        }
        return everyCombination(members - 1).stream()
                .flatMap(others -> Arrays.stream(Fate.values())
                        .map(fate ->
                                Stream.concat(others.stream(), Stream.of(fate)).toList()))
                .toList();
    }
}
