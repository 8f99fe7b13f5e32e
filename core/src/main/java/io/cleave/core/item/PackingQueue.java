package io.cleave.core.item;

import io.cleave.core.ring.HashRange;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots of a map that are marked as {@link Place#QUEUED}. Only the latest are listed. Those that have been put off are
 * searched for later, because every cut and paste goes through the list while writers wait.
 */
final class PackingQueue {
    private final ItemPages pages;
    private final ObjIntConsumer<ItemPage> packer;
    private long[] listed = {};
    private int count;

    /** Where those that have been put off may lie. */
    private @Nullable HashRange backlog;

    /** @param packer is given a slot, and takes its mark off */
    PackingQueue(ItemPages pages, ObjIntConsumer<ItemPage> packer) {
        this.pages = pages;
        this.packer = packer;
    }

    void add(ItemPage page, int slot) {
        if ((page.place(slot) & Place.QUEUED) == 0) {
            page.setPlace(slot, page.place(slot) | Place.QUEUED);
            list(page.hash(slot));
        }
    }

    private void list(long hash) {
        if (count == listed.length) {
            listed = Arrays.copyOf(listed, 2 * count + 16);
        }
        listed[count++] = hash;
    }

    void putOff() {
        if (count > 0) {
            count = 0;
            backlog = HashRange.ALL;
        }
    }

    /** Packs all that are listed, and those that it finds in so many slots of the backlog. */
    void pack(long slotsSearched) {
        for (int i = 0; i < count; i++) {
            ItemPage page = pages.seek(listed[i]);
            if (pages.slot >= 0) {
                packer.accept(page, pages.slot);
            }
        }
        count = 0;
        if (backlog != null) {
            backlog = search(backlog, slotsSearched);
        }
    }

    /** Returns what is left of the range. */
    private @Nullable HashRange search(HashRange range, long slots) {
        long left = slots;
        for (ItemPage page : pages.over(range)) {
            for (int slot = page.firstAtOrAfter(range.first()), end = page.firstAfter(range.last());
                    slot < end;
                    slot++) {
                if (left-- == 0) {
                    return new HashRange(page.hash(slot), range.last());
                }
                if ((page.place(slot) & Place.QUEUED) != 0) {
                    packer.accept(page, slot);
                }
            }
        }
        return null;
    }

    /** Goes with the range's pages, from the other's map to this one's. */
    void take(HashRange range, PackingQueue other) {
        if (other.backlog != null && other.backlog.overlaps(range)) {
            backlog = backlog == null ? range : HashRange.ALL;
        }
        int kept = 0;
        for (int i = 0; i < other.count; i++) {
            if (range.contains(other.listed[i])) {
                list(other.listed[i]);
            } else {
                other.listed[kept++] = other.listed[i];
            }
        }
        other.count = kept;
    }
}
