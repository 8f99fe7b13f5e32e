package io.cleave.core.item;

import io.cleave.core.ring.ItemFlags;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.PackedTopic;
import io.cleave.core.topic.Topic;
import org.jspecify.annotations.Nullable;

/** The item that {@link ItemMap#skim} has come to. Only {@link #item} and {@link #ifLookedAfter} unpack it. */
public final class ItemView {
    private final ItemMap map;
    ItemPage page = new ItemPage();
    int slot;

    ItemView(ItemMap map) {
        this.map = map;
    }

    public long hash() {
        return page.hash(slot);
    }

    public long stamp() {
        return page.stamp(slot);
    }

    public RingItem item() {
        return map.itemAt(page, slot);
    }

    /** Null only for a topic that doesn't {@linkplain Topic#needsUpkeep need upkeep}, and so has no settings of its own. */
    public @Nullable RingItem ifLookedAfter() {
        return mayHave(PackedTopic.NEEDS_UPKEEP) ? item() : null;
    }

    /** Null if it is packed, and so is a topic that may be a family's member. */
    public @Nullable RingItem unlessPacked() {
        return page.object(slot);
    }

    /** False for a tombstone. */
    public boolean isTopic() {
        RingItem item = unlessPacked();
        return item == null || (item instanceof Topic && !item.isDeleted());
    }

    public String name() {
        RingItem item = unlessPacked();
        return item == null ? page.bytesOf(slot).string() : item.name();
    }

    /** False only for a packed topic that is its name's only partition. */
    public boolean mayBePartitioned() {
        return mayHave(ItemFlags.PARTITIONED);
    }

    /** False only for a packed topic with few producers. */
    public boolean mayHaveCrowd() {
        return mayHave(ItemFlags.HAS_CROWD);
    }

    /** For {@link ItemMap#skimListed}, which then passes over it for as long as it may be a family's member. */
    public void markUnlisted() {
        page.setPlace(slot, page.place(slot) | Place.UNLISTED);
    }

    private boolean mayHave(int flag) {
        long place = page.place(slot);
        return !Place.isPacked(place) || (Place.flags(place) & flag) != 0;
    }
}
