package io.cleave.core.node.serve;

import io.cleave.core.item.ItemMap;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample.Share;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.Topic;
import io.cleave.core.transaction.Transactor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;

/** Keeps the heaviest few of the topics and groups that it is offered, and looks up only their names. */
final class HeaviestItems {
    private static final Comparator<Share> BY_LOAD =
            Comparator.comparingDouble(share -> share.load().total());
    static final BinaryOperator<Share> HEAVIER = BinaryOperator.maxBy(BY_LOAD);

    private final int count;
    private final PriorityQueue<Share> kept = new PriorityQueue<>(BY_LOAD);

    HeaviestItems(int count) {
        this.count = count;
    }

    static NamedLoad named(RingItem item, Load load) {
        String prefix = item instanceof Transactor ? NamedLoad.TRANSACTOR_PREFIX : NamedLoad.GROUP_PREFIX;
        return new NamedLoad(item instanceof Topic topic ? topic.ref().label() : prefix + item.name(), load);
    }

    void offer(Share share) {
        if (kept.size() < count) {
            kept.add(share);
        } else if (BY_LOAD.compare(share, kept.element()) > 0) {
            kept.remove();
            kept.add(share);
        }
    }

    /** The heaviest first. */
    List<NamedLoad> named(ItemMap items) {
        List<NamedLoad> ranked = new ArrayList<>();
        for (Share share : kept.stream().sorted(BY_LOAD.reversed()).toList()) {
            RingItem item = items.item(share.hash());
            if (item != null) {
                ranked.add(named(item, share.load()));
            }
        }
        return ranked;
    }
}
