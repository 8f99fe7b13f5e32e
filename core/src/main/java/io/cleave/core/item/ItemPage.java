package io.cleave.core.item;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.Group;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.PackedTopic;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicSummary;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring items in hash order. A slot has an object, or else a {@link PackedTopic} in the page's one array of bytes. All else
 * that is known of a slot lies in half a cache line, so a search for changes touches no topic.
 */
final class ItemPage {
    /** Its bytes then stay below 256 KB, from where on an allocation can stall the node's thread under ZGC. */
    static final int CAPACITY = 256;

    private static final int HASH = 0;
    private static final int STAMP = 1;
    private static final int PLACE = 2;

    /** The item's {@link RingItem#heapBytes} when it was last put, and above that a packed topic's first minute of upkeep. */
    private static final int COUNTS = 3;

    private static final int STRIDE = 4;

    /** So that a topic needn't move for each batch that its index gains. */
    private static final int SPARE_BYTES = 20;

    int size;
    long heapBytes;
    int groups;
    int tombstones;
    long tombstoneBytes;

    /** How many slots are marked as {@link Place#UNLISTED}. */
    int unlisted;

    /** The prefixes for which they were marked. */
    @Nullable
    Object unlistedBy;

    /** The highest {@link TopicSummary#lastMinuteOfDoubt} that it has had. */
    long lastMinuteOfDoubt = Long.MIN_VALUE;

    private long[] slots = {};
    private @Nullable RingItem[] objects = {};
    private byte[] bytes = {};

    /** Where the bytes begin that no slot has had since the last {@link #compact}. */
    private int free;

    // Of the first and the last slot, so that a search begins without reading either.
    private long lowest;
    private long highest;

    long hash(int slot) {
        return slots[slot * STRIDE + HASH];
    }

    long stamp(int slot) {
        return slots[slot * STRIDE + STAMP];
    }

    long place(int slot) {
        return slots[slot * STRIDE + PLACE];
    }

    void setPlace(int slot, long place) {
        unlisted += Long.signum(place & Place.UNLISTED) - Long.signum(place(slot) & Place.UNLISTED);
        slots[slot * STRIDE + PLACE] = place;
    }

    int firstMinuteOfUpkeep(int slot) {
        return (int) (slots[slot * STRIDE + COUNTS] >>> Integer.SIZE);
    }

    private int heapBytesAt(int slot) {
        return (int) slots[slot * STRIDE + COUNTS];
    }

    /** Null if the slot is packed. */
    @Nullable
    RingItem object(int slot) {
        return Place.isPacked(place(slot)) ? null : objects[slot];
    }

    /** Of a packed slot. */
    ByteReader bytesOf(int slot) {
        long place = place(slot);
        return new ByteReader(bytes, Place.start(place), Place.start(place) + Place.length(place));
    }

    /** As {@link Arrays#binarySearch}. Hashes are spread evenly, so a guess is only a few slots off. */
    int find(long hash) {
        if (size == 0 || hash < lowest || hash > highest) {
            return size > 0 && hash > highest ? -size - 1 : -1;
        }
        int slot = guess(hash);
        while (hash(slot) > hash) {
            slot--;
        }
        while (hash(slot) < hash) {
            slot++;
        }
        return hash(slot) == hash ? slot : -slot - 1;
    }

    private int guess(long hash) {
        double share = ((double) hash - (double) lowest) / ((double) highest - (double) lowest + 1);
        return Math.max(0, Math.min(size - 1, (int) (share * size)));
    }

    int firstAtOrAfter(long hash) {
        int found = find(hash);
        return found >= 0 ? found : -found - 1;
    }

    int firstAfter(long hash) {
        return hash == Long.MAX_VALUE ? size : firstAtOrAfter(hash + 1);
    }

    /** Reads this object's cache lines. The result means nothing. */
    long touchFields() {
        return size + highest + bytes.length;
    }

    /** The same for those that a search is likely to need. */
    long touchSlots(long hash) {
        long sum = objects.length;
        int guess = guess(hash);
        for (int slot = Math.max(0, guess - 6); slot < Math.min(size, guess + 7); slot += 2) {
            sum += hash(slot);
        }
        return sum;
    }

    /** The same for the slot's topic. */
    long touch(int slot) {
        long place = place(slot);
        long sum = objects[slot] == null ? 0 : 1;
        int end = Place.start(place) + Place.room(place);
        for (int at = Place.start(place); at < end; at += 64) {
            sum += bytes[at] + bytes[Math.min(at + 63, end - 1)];
        }
        return sum;
    }

    /** Takes what {@link #find} says of its hash, and returns its slot. */
    int put(int found, RingItem item, long stamp) {
        int slot = claim(found, item.hash(), stamp, item.heapBytes());
        objects[slot] = item;
        boolean staysUnlisted = item instanceof Topic topic
                && !topic.isDeleted()
                && topic.settings().mayBeMember();
        setPlace(slot, place(slot) & ~(Place.PACKED | (staysUnlisted ? 0 : Place.UNLISTED)));
        count(slot, 1);
        return slot;
    }

    /** Makes the hash a slot, or takes what its slot had out of the counts. */
    private int claim(int found, long hash, long stamp, int itemsHeapBytes) {
        int slot = found;
        if (slot >= 0) {
            count(slot, -1);
        } else {
            slot = -slot - 1;
            if (size == objects.length) {
                // Items that arrive in order will fill it.
                copySlots(this, 0, size, Math.min(CAPACITY, slot == size ? 4 * size + 4 : size + 16));
            }
            shift(slot, slot + 1);
            slots[slot * STRIDE + HASH] = hash;
            slots[slot * STRIDE + PLACE] = 0;
            noteBounds();
        }
        slots[slot * STRIDE + STAMP] = stamp;
        slots[slot * STRIDE + COUNTS] = itemsHeapBytes;
        return slot;
    }

    Topic unpack(int slot) {
        long place = place(slot);
        Topic topic = PackedTopic.read(hash(slot), Place.flags(place), bytesOf(slot));
        objects[slot] = topic;
        setPlace(slot, place & ~Place.PACKED);
        return topic;
    }

    /** Leaves the slot's topic an object if what isn't stored makes it too long. */
    void pack(int slot, Topic topic, ByteWriter scratch) {
        scratch.truncate(0);
        int flags = PackedTopic.write(topic, scratch);
        if (scratch.size() <= Place.MAX_LENGTH) {
            store(slot, scratch, flags, TopicSummary.of(topic));
            topic.hasBeenPacked();
        }
    }

    /** As {@link #put}, for a topic without flags that is packed already. */
    int putPacked(int found, long hash, long stamp, ByteWriter packed, TopicSummary summary) {
        int slot = claim(found, hash, stamp, 0);
        setPlace(slot, place(slot) & ~Place.UNLISTED);
        store(slot, packed, 0, summary);
        return slot;
    }

    private void store(int slot, ByteWriter packed, int flags, TopicSummary summary) {
        int length = packed.size();
        long place = place(slot);
        if (length > Place.room(place)) {
            int room = Place.room(place) == 0 ? length : length + SPARE_BYTES;
            if (free + room > bytes.length) {
                setPlace(slot, Place.movedTo(place, 0, 0));
                boolean isFillingUp = Place.room(place) == 0 && slot == size - 1;
                compact(bytes, isFillingUp ? room + Math.min(free, (CAPACITY - size) * length) : room);
            }
            place = Place.movedTo(place, free, room);
            free += room;
        }
        packed.copyTo(bytes, Place.start(place));
        setPlace(slot, Place.packed(place, length, flags));
        objects[slot] = null;
        int counted = summary.heapBytes();
        heapBytes += counted - heapBytesAt(slot);
        slots[slot * STRIDE + COUNTS] = (long) summary.firstMinuteOfUpkeep() << Integer.SIZE | counted;
        lastMinuteOfDoubt = Math.max(lastMinuteOfDoubt, summary.lastMinuteOfDoubt());
    }

    /** Gives memory back if its topics have shrunk or gone. */
    void trim() {
        int needed = neededBytes();
        if (bytes.length > needed + needed / 4) {
            compact(bytes, 0);
        }
    }

    private int neededBytes() {
        int needed = 0;
        for (int slot = 0; slot < size; slot++) {
            needed += neededRoom(place(slot));
        }
        return needed;
    }

    /** An object that isn't about to be packed needs none. */
    private static int neededRoom(long place) {
        return (place & (Place.PACKED | Place.QUEUED)) == 0
                ? 0
                : Math.min(Place.room(place), Place.length(place) + SPARE_BYTES);
    }

    /** Copies its topics from {@code source} to a new array, which has so many bytes free and some more. */
    private void compact(byte[] source, int wanted) {
        int needed = neededBytes();
        bytes = new byte[needed + Math.max(wanted, wanted == 0 ? 0 : needed / 8)];
        free = 0;
        // Neighbours that stay neighbours are copied together.
        int runStart = 0;
        int runLength = 0;
        for (int slot = 0; slot < size; slot++) {
            long place = place(slot);
            int room = neededRoom(place);
            if (room > 0 && Place.start(place) != runStart + runLength) {
                System.arraycopy(source, runStart, bytes, free - runLength, runLength);
                runStart = Place.start(place);
                runLength = 0;
            }
            slots[slot * STRIDE + PLACE] = Place.movedTo(place, free, room);
            runLength += room;
            free += room;
        }
        System.arraycopy(source, runStart, bytes, free - runLength, runLength);
    }

    void remove(int slot) {
        count(slot, -1);
        setPlace(slot, 0);
        shift(slot + 1, slot);
        objects[size] = null;
        noteBounds();
    }

    private void count(int slot, int sign) {
        heapBytes += (long) sign * heapBytesAt(slot);
        RingItem item = object(slot);
        if (item != null) {
            groups += sign * groupsIn(item);
            tombstones += sign * tombstonesIn(item);
            tombstoneBytes += (long) sign * tombstonesIn(item) * heapBytesAt(slot);
        }
    }

    /** Of the slots from {@code from} up to {@code to}, which isn't included. */
    long heapBytes(int from, int to) {
        return to - from == size
                ? heapBytes
                : IntStream.range(from, to).mapToLong(this::heapBytesAt).sum();
    }

    /** Among the same slots. */
    int tombstones(int from, int to) {
        return to - from == size || tombstones == 0
                ? tombstones
                : Arrays.stream(objects, from, to)
                        .mapToInt(ItemPage::tombstonesIn)
                        .sum();
    }

    /** Among the same slots. */
    long tombstoneBytes(int from, int to) {
        return to - from == size || tombstones == 0
                ? tombstoneBytes
                : IntStream.range(from, to)
                        .mapToLong(slot -> (long) tombstonesIn(objects[slot]) * heapBytesAt(slot))
                        .sum();
    }

    /** Among the same slots. */
    int groups(int from, int to) {
        return to - from == size || groups == 0
                ? groups
                : Arrays.stream(objects, from, to).mapToInt(ItemPage::groupsIn).sum();
    }

    private static int groupsIn(@Nullable RingItem item) {
        return item instanceof Group && !item.isDeleted() ? 1 : 0;
    }

    private static int tombstonesIn(@Nullable RingItem item) {
        return item != null && item.isDeleted() ? 1 : 0;
    }

    /** Takes off the marks that were made for other prefixes. */
    void markUnlistedBy(Object prefixes) {
        if (!Objects.equals(prefixes, unlistedBy)) {
            for (int slot = 0; unlisted > 0; slot++) {
                setPlace(slot, place(slot) & ~Place.UNLISTED);
            }
        }
        unlistedBy = prefixes;
    }

    /** Moves the items from {@code hash} on to a new page. */
    ItemPage splitAt(long hash) {
        int first = firstAtOrAfter(hash);
        ItemPage upper = new ItemPage();
        if (first == size) {
            return upper;
        }
        upper.size = size - first;
        upper.copySlots(this, first, size, upper.size);
        upper.unlistedBy = unlistedBy;
        upper.lastMinuteOfDoubt = lastMinuteOfDoubt;
        for (int slot = 0; slot < upper.size; slot++) {
            upper.count(slot, 1);
            upper.unlisted += Long.signum(upper.place(slot) & Place.UNLISTED);
            count(first + slot, -1);
        }
        unlisted -= upper.unlisted;
        size = first;
        copySlots(this, 0, size, size);
        upper.compact(bytes, 0);
        compact(bytes, 0);
        upper.noteBounds();
        noteBounds();
        return upper;
    }

    private void noteBounds() {
        lowest = size == 0 ? 0 : hash(0);
        highest = size == 0 ? 0 : hash(size - 1);
    }

    private void copySlots(ItemPage source, int from, int to, int capacity) {
        long[] copied = new long[capacity * STRIDE];
        @Nullable RingItem[] copiedObjects = new RingItem[capacity];
        System.arraycopy(source.slots, from * STRIDE, copied, 0, (to - from) * STRIDE);
        System.arraycopy(source.objects, from, copiedObjects, 0, to - from);
        slots = copied;
        objects = copiedObjects;
    }

    private void shift(int from, int to) {
        System.arraycopy(slots, from * STRIDE, slots, to * STRIDE, (size - from) * STRIDE);
        System.arraycopy(objects, from, objects, to, size - from);
        size += to - from;
    }
}
