package io.cleave.core.ordering;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.Change.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Who has lately asked for which changes to one item, and over which connections. It is stored and moved with the item.
 *
 * <p>It has a clock of its own, which runs only while some node holds the item. A new owner sets it going again at its
 * takeover. So an entry may look more recent than it is, but never older, and no two machines' clocks are compared. When
 * it is full it loses details, and what is left stands for more changes. Both can only cause a refusal.
 */
public final class ChangeRecord {
    /** A server closes a connection on which nothing has come for ten minutes, so no request is held up for this long. */
    public static final Duration MEMORY = Duration.ofDays(1);

    public static final int USUAL_ENTRIES = 128;

    /** For a group's member, and while the node's memory is full. */
    public static final int FEW_ENTRIES = 6;

    private static final int MAX_SUBJECTS = 1 << 15;

    /** For a record with few entries, and for a tombstone's. Forgotten clients alone may take 16. */
    private static final int FEW_SUBJECTS = 128;

    /** With the 8-byte references that ZGC uses. */
    private static final int BASE_HEAP_BYTES = 112;

    private static final int HEAP_BYTES_PER_ENTRY = 160;
    private static final int BASE_PACKED_BYTES = 24;
    private static final int PACKED_BYTES_PER_ENTRY = 48;

    /** In the order that they were noted. */
    private final List<Entry> entries = new ArrayList<>(1);

    private long clock;

    // Each owner sets these afresh.
    private long startedAtNanos = Tenure.NEVER;
    private long inheritedThrough = -1;

    public static ChangeRecord read(ByteReader in) {
        ChangeRecord record = new ChangeRecord();
        record.clock = in.varint();
        for (int left = in.count(); left > 0; left--) {
            record.entries.add(Entry.read(in));
        }
        return record;
    }

    public void writeTo(ByteWriter out) {
        out.varint(clock).varint(entries.size());
        entries.forEach(entry -> entry.writeTo(out));
    }

    /** What its owner has set and doesn't store, for an item that is held as bytes. */
    public void writeUnstored(ByteWriter out) {
        out.signedVarint(startedAtNanos).signedVarint(inheritedThrough);
    }

    public void readUnstored(ByteReader in) {
        startedAtNanos = in.signedVarint();
        inheritedThrough = in.signedVarint();
    }

    /** Whether it is quickly read and written, as that of a topic which has only been created is. */
    public boolean isBrief() {
        return entries.size() <= FEW_ENTRIES && subjects() == 0;
    }

    /** About what a brief one takes as bytes. */
    public int packedBytes() {
        return BASE_PACKED_BYTES + entries.size() * PACKED_BYTES_PER_ENTRY;
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public int heapBytes() {
        return BASE_HEAP_BYTES + entries.size() * HEAP_BYTES_PER_ENTRY + subjects() * Long.BYTES;
    }

    /** An owner calls it before it uses or writes the record. What is older than {@link #MEMORY} is dropped. */
    public void advance(long adoptedAtNanos, long nowNanos) {
        if (startedAtNanos == Tenure.NEVER) {
            boolean isInherited = !entries.isEmpty() && adoptedAtNanos != Tenure.NEVER;
            inheritedThrough = isInherited ? clock : -1;
            startedAtNanos = (isInherited ? adoptedAtNanos : nowNanos) - clock;
        }
        clock = Math.max(inheritedThrough + 1, nowNanos - startedAtNanos);
        entries.removeIf(entry -> clock - entry.at() > MEMORY.toNanos());
    }

    /** The entry for a change that is asked for now. It has no more details than a record could keep, since it is logged. */
    public Entry entryFor(Change change, Attempt attempt, Tenure tenure) {
        return new Entry(
                change.subjects().size() > MAX_SUBJECTS ? Change.of(Kind.UNKNOWN) : change,
                clock,
                attempt.connection(),
                attempt.ageNanos(),
                attempt.beganByNanos() - startedAtNanos,
                attempt.sentAfterNanos() - startedAtNanos,
                tenure.isMoving());
    }

    /** The same, for an attempt that isn't known to be younger than any other entry. */
    public Entry undatedEntryFor(Change change, Attempt attempt, Tenure tenure) {
        Entry dated = entryFor(change, attempt, tenure);
        return new Entry(change, clock, dated.connection(), dated.ageNanos(), dated.beganBy(), -1, dated.duringMove());
    }

    /** The entry for something that happens now. */
    public Entry entryFor(Kind event) {
        return Entry.withoutClient(Change.of(event), clock);
    }

    /**
     * The owner and a replay both go through here.
     *
     * @param maxEntries doesn't count those without a client, of which there are 19 at most
     */
    public void add(Entry entry, int maxEntries) {
        // The clock alone can be ahead for another reason: a source's goes on after its destination has copied the
        // record.
        if (entry.at() < clock && entries.stream().anyMatch(earlier -> earlier.at() > entry.at())) {
            // A replay has met a record that its owner began anew, after all of the last had expired.
            entries.clear();
        }
        clock = entry.at();
        dropWhatIsImpliedBy(entry);
        entries.add(entry.kind() == Kind.EDIT ? inPlaceOfSameEdits(entry) : mergedWithSameKind(entry));
        limitTo(maxEntries, maxEntries > FEW_ENTRIES ? MAX_SUBJECTS : FEW_SUBJECTS);
    }

    /** A copy with few subjects and no more than so many entries of clients. It makes late whatever this one does. */
    public ChangeRecord abridged(int maxEntries) {
        ChangeRecord copy = new ChangeRecord();
        copy.entries.addAll(entries);
        copy.clock = clock;
        copy.startedAtNanos = startedAtNanos;
        copy.inheritedThrough = inheritedThrough;
        copy.limitTo(maxEntries, FEW_SUBJECTS);
        return copy;
    }

    private void limitTo(int maxEntries, int maxSubjects) {
        while (count(Kind::hasClient) > maxEntries || subjects() > maxSubjects) {
            loseDetail(maxEntries);
        }
    }

    /** Drops the client's same changes from before this connection, which makes late whatever they made late. */
    public void dropWhatIsImpliedBy(Entry newer) {
        entries.removeIf(older -> older.at() < newer.sentAfter()
                && older.connection().client() == newer.connection().client()
                && !older.connection().isSameAs(newer.connection())
                && older.connection().competesWith(newer.connection())
                && older.change().isSameAs(newer.change())
                && newer.change().subjects().covers(older.change().subjects()));
    }

    /** By the owner's clock: when that last happened, at the latest, or {@link Tenure#NEVER}. */
    public long lastDateOf(Kind event) {
        return last(event).map(entry -> nanosOf(entry.at())).orElse(Tenure.NEVER);
    }

    /** For how long nothing has been noted. */
    public long quietNanos() {
        return entries.isEmpty()
                ? Long.MAX_VALUE
                : clock - entries.get(entries.size() - 1).at();
    }

    /** The last request for the item's deletion, for passing it on to the topic's other partitions. */
    public Optional<Asker> lastDeleter() {
        return last(Kind.DELETION)
                .map(entry -> new Asker(Kind.DELETION, new Attempt(entry.connection(), entry.ageNanos(), 0, 0, 0)));
    }

    /** Whether the last change of that kind to those subjects came over this connection. */
    public boolean wasLastChangedOver(ClientConnection connection, Change change) {
        return entries.stream()
                .filter(entry -> entry.change().isSameAs(change))
                .reduce((earlier, later) -> later)
                .filter(entry -> entry.connection().isSameAs(connection))
                .isPresent();
    }

    List<Entry> entries() {
        return entries;
    }

    long nanosOf(long date) {
        return startedAtNanos + date;
    }

    /** Whether an earlier owner noted it, at a time when no client could know of the present one. */
    boolean precedesTenure(Entry entry) {
        return entry.at() <= inheritedThrough && !entry.duringMove();
    }

    private Optional<Entry> last(Kind kind) {
        return entries.stream().filter(entry -> entry.kind() == kind).reduce((earlier, later) -> later);
    }

    private long count(Predicate<Kind> counts) {
        return entries.stream().map(Entry::kind).filter(counts).count();
    }

    private int subjects() {
        int count = 0;
        for (Entry entry : entries) {
            count += entry.change().subjects().size();
        }
        return count;
    }

    /** One connection has one entry of each kind. */
    private Entry mergedWithSameKind(Entry entry) {
        for (int i = 0; i < entries.size(); i++) {
            Entry earlier = entries.get(i);
            if (earlier.kind() == entry.kind()
                    && isOfOneAsker(earlier, entry)
                    && (entry.kind() != Kind.FORGOTTEN || earlier.change().contests(entry.change()))) {
                entries.remove(i);
                Change change = earlier.change();
                Change both = new Change(
                        change.kind(),
                        change.subjects().and(entry.change().subjects()),
                        change.value() | entry.change().value());
                return new Entry(
                        both,
                        Math.max(earlier.at(), entry.at()),
                        entry.connection(),
                        Math.max(earlier.ageNanos(), entry.ageNanos()),
                        entry.beganBy(),
                        entry.sentAfter(),
                        entry.duringMove());
            }
        }
        return entry;
    }

    /** Of the connection's earlier edits to that value, only the last that another edit has followed says any more. */
    private Entry inPlaceOfSameEdits(Entry edit) {
        boolean isFollowed = false;
        boolean hasKeptOne = false;
        for (int i = entries.size() - 1; i >= 0; i--) {
            Change earlier = entries.get(i).change();
            boolean isSame = earlier.isSameAs(edit.change());
            if (isSame
                    && isOfOneAsker(entries.get(i), edit)
                    && edit.change().subjects().covers(earlier.subjects())) {
                if (hasKeptOne || !isFollowed) {
                    entries.remove(i);
                }
                hasKeptOne |= isFollowed;
            }
            isFollowed |= !isSame && edit.change().contests(earlier);
        }
        return edit;
    }

    private static boolean isOfOneAsker(Entry one, Entry other) {
        return one.connection().isSameAs(other.connection())
                && one.connection().client() == other.connection().client();
    }

    /** A change first loses its details, and then its connection. Events stay. */
    private void loseDetail(int maxEntries) {
        int oldestKnown = firstThat(true);
        boolean dropsConnection = oldestKnown < 0 || count(Kind.UNKNOWN::equals) > maxEntries / 2;
        int place = dropsConnection ? firstThat(false) : oldestKnown;
        Entry oldest = entries.remove(place);
        int before = entries.size();
        Entry vaguer = mergedWithSameKind(
                dropsConnection
                        ? Entry.withoutClient(oldest.connection().asForgotten(), oldest.at())
                        : oldest.with(Change.of(Kind.UNKNOWN)));
        entries.add(Math.max(0, place - (before - entries.size())), vaguer);
    }

    private int firstThat(boolean hasDetails) {
        for (int i = 0; i < entries.size(); i++) {
            Kind kind = entries.get(i).kind();
            if (kind.hasClient() && (kind != Kind.UNKNOWN) == hasDetails) {
                return i;
            }
        }
        return -1;
    }
}
