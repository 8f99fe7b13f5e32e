package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.GroupChange.Age;
import io.cleave.core.group.GroupChange.Enter;
import io.cleave.core.group.GroupChange.PutMember;
import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.roster.Roster;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A consumer group's stored state: all that moves when its coordinator changes. Only a {@link GroupChange} alters it. */
public final class Group implements RingItem {
    /** For its members and offsets. The rest of {@link #MAX_BODY_BYTES} always holds its phase and its abridged records of changes. */
    static final int MAX_BYTES = 3 << 20;

    /** Nothing is added beyond this, which leaves room for the offsets that it has to grow longer. */
    static final int FULL_BYTES = MAX_BYTES - (256 << 10);

    /** A group with any other flag is refused. */
    public static final int KNOWN_FLAGS =
            ItemFlags.DELETED | ItemFlags.HAS_CHANGES | ItemFlags.HAS_TRANSACTIONS | ItemFlags.HAS_ROSTER;

    /** With the 8-byte references that ZGC uses, and with what its coordinator keeps beside it. */
    private static final int BASE_HEAP_BYTES = 1024;

    private static final int HEAP_BYTES_PER_MEMBER = 640;
    static final int HEAP_BYTES_PER_OFFSET = 272;

    /** For each that a member offers: its name, and its entries in the member, the subscription and the group's count. */
    private static final int HEAP_BYTES_PER_PROTOCOL = 320;

    /** Beyond the stored byte. A name may be held three times, with two bytes for a character. */
    private static final int HEAP_BYTES_PER_PROTOCOL_CHAR = 5;

    private final String id;
    private final long hash;
    private final boolean deleted;

    /** In the order that they joined. */
    private final Map<String, GroupMember> members = new LinkedHashMap<>();

    private final Map<String, GroupMember> membersByInstance = new HashMap<>();
    private final Map<String, Integer> supportersByProtocol = new HashMap<>();
    private final Map<OffsetKey, PutOffset> offsets = new LinkedHashMap<>();
    private final GroupRecords changeRecords = new GroupRecords();
    private final PendingOffsets pending = new PendingOffsets();
    private final ShownSubscriptions shown = new ShownSubscriptions();
    private final Absences absences = new Absences();

    /** Null until it is needed, since most groups never have one. It goes with the last member. */
    private @Nullable Roster roster;

    private Enter phase = new Enter(GroupState.EMPTY, 0, "", "", "");
    private Age age = new Age(0, 0);
    private int storedBytes;
    private int protocolHeapBytes;

    private Group(String id, long hash, boolean deleted) {
        this.id = id;
        this.hash = hash;
        this.deleted = deleted;
    }

    public static Group created(String id) {
        return new Group(id, GroupIds.hash(id), false);
    }

    public Group tombstone() {
        return new Group(id, hash, true).inheriting(this);
    }

    /** The record of changes passes from a group to its tombstone, which keeps few of its details, and from that to the next group of the id. */
    public Group inheriting(@Nullable RingItem earlier) {
        ChangeRecord record = earlier instanceof Group group ? group.changes() : null;
        if (record != null) {
            changeRecords.put(GroupRecords.OTHERS, deleted ? record.abridged(ChangeRecord.USUAL_ENTRIES) : record);
        }
        return this;
    }

    @Override
    public @Nullable ChangeRecord changes() {
        return changeRecords.of(GroupRecords.OTHERS);
    }

    @Override
    public boolean hasChanges() {
        return !changeRecords.isEmpty();
    }

    @Override
    public void advanceChanges(long adoptedAtNanos, long nowNanos) {
        changeRecords.advance(adoptedAtNanos, nowNanos);
    }

    @Override
    public void writeChanges(ByteWriter out) {
        changeRecords.writeTo(out);
    }

    @Override
    public void readChanges(ByteReader in) {
        changeRecords.read(in, members.keySet());
    }

    GroupRecords changeRecords() {
        return changeRecords;
    }

    /** Reads what {@link #writeBody} wrote. */
    public static Group read(long hash, String id, int flags, ByteReader in) {
        Group group = new Group(id, hash, (flags & ItemFlags.DELETED) != 0);
        for (int left = in.count(); left > 0; left--) {
            GroupChange.read(in).applyTo(group);
        }
        if ((flags & ItemFlags.HAS_CHANGES) != 0) {
            group.readChanges(in);
        }
        // Earlier builds stored tombstones with all their details, which may be more than the heap holds.
        return group.deleted ? group.tombstone() : group;
    }

    @Override
    public int flags(int formatLevel) {
        return (deleted ? ItemFlags.DELETED : 0)
                | (hasRoster() ? ItemFlags.HAS_ROSTER : 0)
                | (pending.isEmpty() ? 0 : ItemFlags.HAS_TRANSACTIONS)
                | (hasChanges() && formatLevel >= FormatLevel.SECOND ? ItemFlags.HAS_CHANGES : 0);
    }

    /** A whole group is written as the changes that would build it. */
    @Override
    public void writeBody(ByteWriter out, int flags, int formatLevel) {
        int start = out.size();
        List<GroupChange> others = new ArrayList<>(pending.asChanges());
        if (formatLevel >= FormatLevel.SIXTH) {
            others.addAll(shown.within(FULL_BYTES - storedBytes()));
        }
        if (formatLevel >= FormatLevel.EIGHTH) {
            others.addAll(absences.asChanges());
        }
        if (hasRoster()) {
            roster().asChanges().forEach(change -> others.add(new GroupChange.OfRoster(change)));
        }
        out.varint(2L + members.size() + offsets.size() + others.size());
        phase.writeTo(out);
        age.writeTo(out);
        members.values().forEach(member -> new PutMember(member).writeTo(out));
        offsets.values().forEach(offset -> offset.writeTo(out));
        others.forEach(change -> change.writeTo(out));
        if ((flags & ItemFlags.HAS_CHANGES) != 0) {
            int recordsStart = out.size();
            changeRecords.writeTo(out);
            if (out.size() - start > MAX_BODY_BYTES) {
                out.truncate(recordsStart);
                changeRecords.writeAbridgedTo(out, members.keySet());
            }
        }
    }

    @Override
    public long hash() {
        return hash;
    }

    @Override
    public String name() {
        return id;
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    @Override
    public int heapBytes() {
        return BASE_HEAP_BYTES
                + id.length()
                + storedBytes
                + protocolHeapBytes
                + changeRecords.heapBytes()
                + pending.heapBytes()
                + shown.heapBytes()
                + absences.heapBytes()
                + (hasRoster() ? roster().heapBytes() : 0)
                + members.size() * HEAP_BYTES_PER_MEMBER
                + offsets.size() * HEAP_BYTES_PER_OFFSET;
    }

    @Override
    public List<TransactionRef> openTransactions() {
        return pending.transactions();
    }

    @Override
    public @Nullable TransactionRef openTransactionOf(long producer) {
        return pending.transactionOf(producer);
    }

    Absences absences() {
        return absences;
    }

    ShownSubscriptions shown() {
        return shown;
    }

    /** Whether it has members, and those speak the consumer protocol. */
    public boolean hasRoster() {
        return roster != null && !roster.isEmpty();
    }

    Roster roster() {
        if (roster == null) {
            roster = new Roster();
        }
        return roster;
    }

    PendingOffsets pending() {
        return pending;
    }

    public GroupState state() {
        return phase.state();
    }

    public String protocolType() {
        return phase.protocolType();
    }

    public Collection<GroupMember> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    @Nullable
    GroupMember member(String memberId) {
        return members.get(memberId);
    }

    @Nullable
    GroupMember staticMember(String instanceId) {
        return membersByInstance.get(instanceId);
    }

    /** Whether the sender is a member, under the instance that it names. */
    GroupError identify(GroupRequest.Sender sender) {
        GroupMember member = member(sender.memberId());
        if (member != null
                && (sender.instanceId().isEmpty() || sender.instanceId().equals(member.instanceId()))) {
            return GroupError.NONE;
        }
        return staticMember(sender.instanceId()) == null ? GroupError.UNKNOWN_MEMBER_ID : GroupError.FENCED_INSTANCE_ID;
    }

    /** How many members offer it. */
    int supportersOf(String protocol) {
        return supportersByProtocol.getOrDefault(protocol, 0);
    }

    Enter phase() {
        return phase;
    }

    Age age() {
        return age;
    }

    Map<OffsetKey, PutOffset> offsets() {
        return Collections.unmodifiableMap(offsets);
    }

    /** The most that its members and offsets take when they are written. */
    int storedBytes() {
        return storedBytes + pending.storedBytes() + (hasRoster() ? roster().storedBytes() : 0);
    }

    void enter(Enter next) {
        if (next.state() == GroupState.EMPTY) {
            age = new Age(age.minutes(), age.minutes());
            roster = null;
        }
        phase = next;
    }

    void setAge(Age newer) {
        age = newer;
    }

    void putMember(GroupMember member) {
        forget(members.put(member.id(), member));
        storedBytes += bytesOf(member);
        protocolHeapBytes += heapBytesOf(member.protocols());
        member.protocols().forEach(protocol -> supportersByProtocol.merge(protocol, 1, Integer::sum));
        if (member.isStatic()) {
            membersByInstance.put(member.instanceId(), member);
        }
    }

    void removeMember(String memberId) {
        forget(members.remove(memberId));
        changeRecords.remove(memberId);
        shown.remove(memberId);
        absences.remove(memberId);
        if (hasRoster()) {
            roster().remove(memberId);
        }
    }

    private void forget(@Nullable GroupMember member) {
        if (member == null) {
            return;
        }
        storedBytes -= bytesOf(member);
        protocolHeapBytes -= heapBytesOf(member.protocols());
        for (String protocol : member.protocols()) {
            supportersByProtocol.computeIfPresent(protocol, (name, count) -> count == 1 ? null : count - 1);
        }
        membersByInstance.remove(member.instanceId(), member);
    }

    static int heapBytesOf(List<String> protocols) {
        return protocols.stream()
                .mapToInt(name -> HEAP_BYTES_PER_PROTOCOL + name.length() * HEAP_BYTES_PER_PROTOCOL_CHAR)
                .sum();
    }

    void putOffset(PutOffset offset) {
        storedBytes += bytesOf(offset) - bytesOf(offsets.put(offset.key(), offset));
    }

    void removeOffset(OffsetKey key) {
        storedBytes -= bytesOf(offsets.remove(key));
    }

    static int bytesOf(@Nullable GroupMember member) {
        if (member == null) {
            return 0;
        }
        ByteWriter out = new ByteWriter(256);
        member.withAssignment(Bytes.EMPTY).writeTo(out);
        return out.size() + Integer.BYTES + member.assignment().size();
    }

    static int bytesOf(@Nullable PutOffset offset) {
        if (offset == null) {
            return 0;
        }
        ByteWriter out = new ByteWriter(64);
        offset.writeTo(out);
        return out.size();
    }
}
