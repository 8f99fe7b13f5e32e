package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.roster.RosterChange;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;

/** One step in a group's stored state. The owner and a replay both apply these, so they can't come out differently. */
public sealed interface GroupChange {
    /** The first byte of each kind's encoding. */
    int ENTER = 1;

    int PUT_MEMBER = 2;
    int REMOVE_MEMBER = 3;
    int PUT_OFFSET = 4;
    int REMOVE_OFFSET = 5;
    int AGE = 6;
    int REJOIN = 7;
    int ASSIGN = 8;
    int NOTE = 9;
    int BEGIN = 16;
    int PUT_PENDING = 17;
    int END = 18;
    int ABSENT = 26;
    int SUBSCRIBE = 65;

    void writeTo(ByteWriter out);

    void applyTo(Group group);

    /** Below this level the change is made only in memory. */
    default int formatLevel() {
        return FormatLevel.FIRST;
    }

    static GroupChange read(ByteReader in) {
        int kind = in.int8();
        return switch (kind) {
            case ENTER -> new Enter(stateOf(in.int8()), in.int32(), in.string(), in.string(), in.string());
            case PUT_MEMBER -> new PutMember(GroupMember.read(in));
            case REMOVE_MEMBER -> new RemoveMember(in.string());
            case PUT_OFFSET -> PutOffset.readFields(in);
            case REMOVE_OFFSET -> new RemoveOffset(OffsetKey.read(in));
            case AGE -> new Age(in.varint(), in.varint());
            case REJOIN -> new Rejoin(in.string(), GroupMember.read(in));
            case ASSIGN -> new Assign(in.string(), Bytes.wrap(in.sized()));
            case NOTE -> new Note(in.string(), Entry.read(in), in.int8());
            case BEGIN -> new Begin(TransactionRef.read(in));
            case PUT_PENDING -> new PutPending(in.int64(), PutOffset.readFields(in));
            case END -> new End(in.int64(), in.int8() != 0);
            case ABSENT -> new Absent(in.string(), (int) in.varint());
            case SUBSCRIBE -> new Subscribe(in.string(), Bytes.wrap(in.sized()));
            default -> new OfRoster(RosterChange.read(kind, in));
        };
    }

    private static GroupState stateOf(int ordinal) {
        if (ordinal >= GroupState.values().length) {
            throw new MalformedException("a group in the unknown state " + ordinal);
        }
        return GroupState.values()[ordinal];
    }

    /** The strings are empty where there is none. */
    record Enter(GroupState state, int generation, String protocolType, String protocol, String leader)
            implements GroupChange {
        Enter withState(GroupState other) {
            return new Enter(other, generation, protocolType, protocol, leader);
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(ENTER)
                    .int8(state.ordinal())
                    .int32(generation)
                    .string(protocolType)
                    .string(protocol)
                    .string(leader);
        }

        @Override
        public void applyTo(Group group) {
            group.enter(this);
        }
    }

    record PutMember(GroupMember member) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            member.writeTo(out.int8(PUT_MEMBER));
        }

        @Override
        public void applyTo(Group group) {
            group.putMember(member);
        }
    }

    /** A member takes an earlier one's place, under the same id or a new one. Its assignment isn't written again. */
    record Rejoin(String earlierId, GroupMember unassigned) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            unassigned.writeTo(out.int8(REJOIN).string(earlierId));
        }

        @Override
        public void applyTo(Group group) {
            GroupMember earlier = group.member(earlierId);
            if (!earlierId.equals(unassigned.id())) {
                group.changeRecords().rename(earlierId, unassigned.id());
                group.removeMember(earlierId);
            }
            group.putMember(earlier == null ? unassigned : unassigned.withAssignment(earlier.assignment()));
        }
    }

    /** Only what the leader sent is written, and not the rest of the member. */
    record Assign(String memberId, Bytes assignment) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            out.int8(ASSIGN).string(memberId).sized(assignment.array());
        }

        @Override
        public void applyTo(Group group) {
            GroupMember member = group.member(memberId);
            if (member != null) {
                group.putMember(member.withAssignment(assignment));
            }
        }
    }

    /**
     * What a description shows of a member's subscription. It is logged only from format level 6 on.
     *
     * @param subscription empty for none
     */
    record Subscribe(String memberId, Bytes subscription) implements GroupChange {
        @Override
        public int formatLevel() {
            return FormatLevel.SIXTH;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(SUBSCRIBE).string(memberId).sized(subscription.array());
        }

        @Override
        public void applyTo(Group group) {
            group.shown().put(this);
        }
    }

    /** @param millis for which coordinators have waited for it in vain, or 0 once it has been heard from */
    record Absent(String memberId, int millis) implements GroupChange {
        @Override
        public int formatLevel() {
            return FormatLevel.EIGHTH;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(ABSENT).string(memberId).varint(millis);
        }

        @Override
        public void applyTo(Group group) {
            group.absences().put(this);
        }
    }

    record RemoveMember(String id) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            out.int8(REMOVE_MEMBER).string(id);
        }

        @Override
        public void applyTo(Group group) {
            group.removeMember(id);
        }
    }

    /** @param atMinute the group's age when it was committed */
    record PutOffset(OffsetKey key, CommittedOffset committed, long atMinute) implements GroupChange {
        private static PutOffset readFields(ByteReader in) {
            return new PutOffset(OffsetKey.read(in), CommittedOffset.read(in), in.varint());
        }

        @Override
        public void writeTo(ByteWriter out) {
            writeFields(out.int8(PUT_OFFSET));
        }

        private void writeFields(ByteWriter out) {
            key.writeTo(out);
            committed.writeTo(out);
            out.varint(atMinute);
        }

        @Override
        public void applyTo(Group group) {
            group.pending().supersede(key);
            group.putOffset(this);
        }
    }

    record RemoveOffset(OffsetKey key) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            key.writeTo(out.int8(REMOVE_OFFSET));
        }

        @Override
        public void applyTo(Group group) {
            group.pending().supersede(key);
            group.removeOffset(key);
        }
    }

    /**
     * A group's own clock, which runs while some node serves the group. No date goes into it, so a wrong clock expires
     * nothing.
     *
     * @param emptySinceMinute when it last lost its last member
     */
    record Age(long minutes, long emptySinceMinute) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            out.int8(AGE).varint(minutes).varint(emptySinceMinute);
        }

        @Override
        public void applyTo(Group group) {
            group.setAge(this);
        }
    }

    /**
     * Adds to a record of who has asked for changes. It is logged only from format level 2 on.
     *
     * @param memberId whose record it is, or empty for the group's own
     */
    record Note(String memberId, Entry entry, int maxEntries) implements GroupChange {
        @Override
        public int formatLevel() {
            return FormatLevel.SECOND;
        }

        @Override
        public void writeTo(ByteWriter out) {
            entry.writeTo(out.int8(NOTE).string(memberId));
            out.int8(maxEntries);
        }

        @Override
        public void applyTo(Group group) {
            group.changeRecords().add(this);
        }
    }

    record Begin(TransactionRef transaction) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            transaction.writeTo(out.int8(BEGIN));
        }

        @Override
        public void applyTo(Group group) {
            group.pending().begin(transaction);
        }
    }

    /** An offset that counts only if the producer's open transaction commits. */
    record PutPending(long producer, PutOffset offset) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            offset.writeFields(out.int8(PUT_PENDING).int64(producer));
        }

        @Override
        public void applyTo(Group group) {
            group.pending().put(this);
        }
    }

    record End(long producer, boolean commits) implements GroupChange {
        @Override
        public void writeTo(ByteWriter out) {
            out.int8(END).int64(producer).int8(commits ? 1 : 0);
        }

        @Override
        public void applyTo(Group group) {
            group.pending().end(producer, commits).forEach(group::putOffset);
        }
    }

    record OfRoster(RosterChange change) implements GroupChange {
        @Override
        public int formatLevel() {
            return FormatLevel.SEVENTH;
        }

        @Override
        public void writeTo(ByteWriter out) {
            change.writeTo(out);
        }

        @Override
        public void applyTo(Group group) {
            change.applyTo(group.roster());
        }
    }
}
