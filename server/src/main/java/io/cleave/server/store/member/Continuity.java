package io.cleave.server.store.member;

import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.store.MemberStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Tells a mere election from a restart, after which the store may have gone back. Each member knows since which epoch it has kept
 * running and has only added to its history. Every commit was on one of any majority, so if a majority serves now with histories
 * that are unbroken since some epoch, the store has lost nothing since then. Thread-safe.
 */
public final class Continuity {
    private volatile long sinceEpoch;

    /** The last election's winner, if it had all of this member's history. */
    private MemberStatus.Identity heir = MemberStatus.Identity.UNKNOWN;

    Continuity() {}

    /** Asks the members, which blocks. It gives the present epoch unless they can vouch for an earlier one. */
    public static long unbrokenSince(long epoch, Config config) {
        return unbrokenSince(
                epoch,
                config.addresses(Setting.STORE_MEMBERS).stream()
                        .flatMap(member -> StatusExchange.fetch(member, config.keys()).stream())
                        .toList());
    }

    static long unbrokenSince(long epoch, List<MemberStatus> answers) {
        int members = answers.stream()
                .mapToInt(each -> each.identity().members().size())
                .max()
                .orElse(0);
        Map<Integer, Long> sinceById = answers.stream()
                .filter(each -> each.trust() == MemberStatus.Trust.CAUGHT_UP && each.epoch() == epoch)
                .filter(each -> each.identity().unbrokenSince() > 0)
                .collect(Collectors.toMap(
                        MemberStatus::id, each -> each.identity().unbrokenSince(), Math::max));
        return sinceById.values().stream()
                .sorted()
                .skip(members / 2)
                .findFirst()
                .orElse(epoch);
    }

    long sinceEpoch() {
        return sinceEpoch;
    }

    synchronized void servesIn(long epoch) {
        sinceEpoch = sinceEpoch == 0 ? epoch : sinceEpoch;
    }

    /** Only within one epoch does a later transaction imply the earlier ones. A winner that has begun the next proves nothing. */
    synchronized void elected(MemberStatus winner, MemberStatus own) {
        boolean hasAllOfOurs = winner.epoch() == own.epoch()
                && ZxidUtils.getEpochFromZxid(winner.zxid()) <= own.epoch()
                && winner.zxid() >= own.zxid();
        heir = hasAllOfOurs ? winner.identity() : MemberStatus.Identity.UNKNOWN;
    }

    /** Just before it takes the leader's tree. The leader may have lost some of its own since the election. */
    synchronized void follows(MemberStatus leader) {
        MemberStatus.Identity now = leader.identity();
        if (now.unbrokenSince() == 0
                || now.unbrokenSince() != heir.unbrokenSince()
                || now.processId() != heir.processId()) {
            end();
        }
    }

    synchronized void end() {
        sinceEpoch = 0;
    }
}
