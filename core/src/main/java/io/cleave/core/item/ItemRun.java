package io.cleave.core.item;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.PackedTopic;

/** A run of stored items that {@link ItemMap#write} adds to. It copies packed topics without unpacking them. */
public final class ItemRun {
    /** Sees an item just before it is written, and may change it. It isn't shown a packed topic that has no record of changes and isn't due for upkeep. */
    public interface Visitor {
        void visit(RingItem item, long stamp);
    }

    private static final long NO_UPKEEP = Long.MIN_VALUE;

    final ByteWriter out;
    final int formatLevel;
    final Visitor visitor;
    private final long limit;
    private final int maxItems;
    private long minute = NO_UPKEEP;
    private int count;

    /** It ends with the item that reaches either limit. */
    public ItemRun(ByteWriter out, int formatLevel, long maxBytes, int maxItems, Visitor visitor) {
        this.out = out;
        this.formatLevel = formatLevel;
        this.visitor = visitor;
        this.maxItems = maxItems;
        limit = out.size() + Math.min(maxBytes, Integer.MAX_VALUE);
    }

    public ItemRun(ByteWriter out, int formatLevel, long maxBytes) {
        this(out, formatLevel, maxBytes, Integer.MAX_VALUE, (item, stamp) -> {});
    }

    /** For a checkpoint. Topics that may have producers to forget are then due, and pages give spare memory back. */
    public ItemRun withUpkeepAt(long wallMillis) {
        minute = wallMillis / 60_000;
        return this;
    }

    public int count() {
        return count;
    }

    boolean doesUpkeep() {
        return minute != NO_UPKEEP;
    }

    boolean mayCopy(ItemPage page, int slot) {
        long place = page.place(slot);
        return Place.isPacked(place)
                && PackedTopic.isStoredAs(Place.flags(place), formatLevel)
                && (!doesUpkeep() || (minute < page.firstMinuteOfUpkeep(slot) && minute > page.lastMinuteOfDoubt));
    }

    /** Says whether there is room for more. */
    boolean added() {
        return ++count < maxItems && out.size() < limit;
    }
}
