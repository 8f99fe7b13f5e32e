package io.cleave.server.log.chain;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;

/**
 * Chooses the bookies for a ledger: the healthiest, one to a machine and one to a zone.
 *
 * <p>In a cluster of three machines or more, two copies never share a machine. If only two machines are up, the third
 * place goes to a bookie that is down and the ledger is written on two of three, because two acknowledgements from one
 * machine would be worth one. A smaller cluster has to double up, and spreads its copies as well as it can.
 *
 * <p>The same goes for zones, so that every acknowledged entry is in two of them even while the third is down. */
public final class Placement {
    /** What a writer has seen of a bookie, which is news sooner than the table is. */
    public enum Health {
        FINE(0),
        STUCK_LATELY(2),
        /** Its disk has no room for appends, or may have none. */
        FULL(6),
        STUCK(8);

        private final int cost;

        Health(int cost) {
            this.cost = cost;
        }
    }

    private static final int DOWN = 16;

    /**
     * A drained node may be switched off for good at any moment. It must not hold what others lack, and closing a ledger
     * can need all three of its bookies.
     */
    private static final int DRAINING = 50;

    private static final int BESIDE_WRITER = 1;
    private static final int SHARING_BY_NEED = 1;
    private static final int SHARING_BY_CHOICE = 100;

    /** More than a bookie that is down, and less than one that is draining. */
    private static final int SHARING_A_ZONE_BY_CHOICE = 30;

    private static final int MISSING = 1_000;

    private final Table table;
    private final IntFunction<Health> health;
    private final int sharing;
    private final int zones;

    public Placement(Table table, IntFunction<Health> health) {
        this.table = table;
        this.health = health;
        this.sharing = hasMachineForEachCopy(table) ? SHARING_BY_CHOICE : SHARING_BY_NEED;
        this.zones = Zones.usable(table);
    }

    public static boolean hasMachineForEachCopy(Table table) {
        return hasMachines(table, Ledger.COPIES);
    }

    private static boolean hasMachines(Table table, int count) {
        return table.members().stream()
                        .filter(member -> !member.isRetired())
                        .map(member -> member.info().machine())
                        .distinct()
                        .limit(count)
                        .count()
                == count;
    }

    /** Among equals it avoids the writer's own machine and bookie, which fail just when the log must be recovered. Then it goes by the preference. */
    public List<Integer> choose(Member writer, Comparator<Member> preference, Random random) {
        List<Member> candidates = new ArrayList<>(table.members());
        Collections.shuffle(candidates, random);
        List<Member> chosen = new ArrayList<>();
        while (chosen.size() < Ledger.COPIES && !candidates.isEmpty()) {
            Member best = Collections.min(
                    candidates,
                    Comparator.<Member>comparingInt(member -> costOfAdding(member, chosen))
                            .thenComparing(member -> sameMachine(member, writer))
                            .thenComparing(member -> member.id() == writer.id())
                            .thenComparing(preference));
            candidates.remove(best);
            chosen.add(best);
        }
        return chosen.stream().map(Member::id).toList();
    }

    /** Zero for three healthy bookies on three machines, and more the further an ensemble is from that. */
    public int cost(List<Integer> ensemble) {
        List<Member> counted = new ArrayList<>();
        int cost = 0;
        for (int node : ensemble) {
            Member member = table.member(node);
            if (member != null) {
                cost += costOfAdding(member, counted);
                counted.add(member);
            }
        }
        return cost + MISSING * (Ledger.COPIES - counted.size());
    }

    /**
     * As {@link #cost(List)}, and a copy on the writer's own machine counts too if the cluster has enough others. With all
     * three elsewhere, the loss of that machine and any one more leaves two copies, which is what closing the log needs.
     */
    public int cost(List<Integer> ensemble, Member writer) {
        boolean beside =
                ensemble.stream().map(table::member).anyMatch(member -> member != null && sameMachine(member, writer));
        return cost(ensemble) + (beside && hasMachines(table, Ledger.COPIES + 1) ? BESIDE_WRITER : 0);
    }

    private int costOfAdding(Member member, List<Member> chosen) {
        int cost = (member.live() ? health.apply(member.id()).cost : DOWN) + (member.draining() ? DRAINING : 0);
        String zone = member.info().zone();
        int inItsZone = 0;
        for (Member other : chosen) {
            cost += sameMachine(member, other) ? sharing : 0;
            inItsZone += !zone.isEmpty() && zone.equals(other.info().zone()) ? 1 : 0;
        }
        return cost + costOfJoiningZone(inItsZone);
    }

    private int costOfJoiningZone(int copiesThere) {
        if (zones == Ledger.COPIES) {
            return copiesThere * SHARING_A_ZONE_BY_CHOICE;
        }
        return zones == 2 && copiesThere == 2 ? SHARING_BY_NEED : 0;
    }

    public static boolean sameMachine(Member one, Member other) {
        return one.info().machine().equals(other.info().machine());
    }
}
