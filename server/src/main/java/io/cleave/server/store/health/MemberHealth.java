package io.cleave.server.store.health;

import io.cleave.core.ring.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What one store member said when it was last asked.
 *
 * @param id its place in {@code store.members}, from 1
 * @param roundTripMs the quickest of the last few connections to it, or 0 if that isn't known
 * @param refusal why it stays out of the store, or empty if it doesn't or couldn't be asked
 * @param zone its {@code node.zone}, which may be an empty name, once it has told this lease holder
 */
public record MemberHealth(
        int id, Address address, State state, long roundTripMs, String refusal, Optional<String> zone) {
    private static final long SLOW_MS = 200;

    public MemberHealth(int id, Address address, State state) {
        this(id, address, state, 0, "", Optional.empty());
    }

    public enum State {
        SERVING,
        /** It runs, but is catching up, is cut off from the others, or is waiting for them. */
        OUTSIDE_QUORUM,
        UNREACHABLE
    }

    public boolean isServing() {
        return state == State.SERVING;
    }

    public boolean isSlow() {
        return isServing() && roundTripMs >= SLOW_MS;
    }

    /** For {@code cleave status}: each member that doesn't serve, and what another loss would do. */
    public static List<String> problems(List<MemberHealth> members) {
        List<String> problems = new ArrayList<>();
        for (MemberHealth member : members) {
            if (!member.isServing()) {
                problems.add("store member %d at %s %s".formatted(member.id, member.address, member.trouble()));
            }
        }
        long serving = members.stream().filter(MemberHealth::isServing).count();
        if (!problems.isEmpty() && serving == members.size() / 2 + 1) {
            problems.add("the store has no member to spare: if another stops or restarts, it loses its quorum");
        }
        members.stream()
                .filter(MemberHealth::isSlow)
                .forEach(member -> problems.add(
                        "store member %d at %s is %d ms from the lease holder, which delays failovers and splits; check the network"
                                .formatted(member.id, member.address, member.roundTripMs)));
        return problems;
    }

    private String trouble() {
        if (!refusal.isEmpty()) {
            return "refuses to take part: " + refusal;
        }
        return state == State.UNREACHABLE
                ? "doesn't answer; start it, or replace it if it is gone for good"
                : "is running, but isn't part of the quorum; its log says what it is waiting for";
    }
}
