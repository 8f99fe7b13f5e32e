package io.cleave.client.internal.read;

import io.cleave.core.ring.PartitionRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** A node hangs up on a request that is too large, so a session's topics are named a share at a time. */
public final class FetchShares {
    /** A request has one share of topics to follow and one to forget, and may have 8 MiB. */
    private static final int SHARE_BYTES = 3 << 20;

    /** More than an entry needs beside its name. It also keeps their number far below what a node accepts. */
    private static final int ENTRY_BYTES = 96;

    private FetchShares() {}

    /** Removes and returns as many of the first as one request may name. */
    public static <T> List<T> take(Collection<T> waiting, Function<T, PartitionRef> partitionOf) {
        List<T> share = new ArrayList<>();
        Iterator<T> each = waiting.iterator();
        for (int bytes = 0; bytes < SHARE_BYTES && each.hasNext(); each.remove()) {
            T next = each.next();
            share.add(next);
            bytes += ENTRY_BYTES + partitionOf.apply(next).topic().length();
        }
        return share;
    }
}
