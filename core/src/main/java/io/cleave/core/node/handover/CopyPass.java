package io.cleave.core.node.handover;

import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a {@link MetadataCopy} over what is left of its range. It asks for neighbouring slices without waiting for the
 * answers, so a pass takes about two round trips however many topics it carries. Answers may come in any order, and are
 * handed on in hash order, which lets a single cursor say how far the copy has come.
 */
final class CopyPass {
    /** For a pass that knows nothing of how dense its topics are. Its first answer will tell. */
    static final double WHOLE_RANGE = Double.POSITIVE_INFINITY;

    /** Slices are sized to fill this share of a chunk, since one that overflows costs another round trip. */
    static final double TARGET_FILL = 0.75;

    /** A part of the range, which one pull asks for. */
    static final class Slice {
        final long id;
        final HashRange range;
        long dueAtNanos = Long.MIN_VALUE;
        int limit;
        private Handover.@Nullable Chunk chunk;

        private Slice(long id, HashRange range) {
            this.id = id;
            this.range = range;
        }
    }

    private final RandomGenerator random;
    /** In hash order. */
    private final List<Slice> slices = new ArrayList<>();

    private @Nullable HashRange unasked;
    private double sliceWidth;
    private double hashesAnswered;
    private double chunksFilled;

    /** @param sliceWidth a guess at the number of hashes whose topics make a chunk */
    CopyPass(HashRange range, double sliceWidth, RandomGenerator random) {
        this.unasked = range;
        this.sliceWidth = sliceWidth;
        this.random = random;
    }

    double sliceWidth() {
        return sliceWidth;
    }

    /** Slices that have been opened and not yet handed on. */
    int openSlices() {
        return slices.size();
    }

    boolean hasUnasked() {
        return unasked != null;
    }

    /** @param wholeRest whether to ask for all that is left, and let the limit on topics end the chunk */
    void openSlice(boolean wholeRest) {
        HashRange rest = Objects.requireNonNull(unasked);
        boolean isLast = wholeRest || sliceWidth >= widthOf(rest.first(), rest.last());
        long last = isLast ? rest.last() : Math.min(rest.last(), rest.first() + Math.max(0, (long) sliceWidth - 1));
        slices.add(new Slice(random.nextLong(), new HashRange(rest.first(), last)));
        unasked = last == rest.last() ? null : new HashRange(last + 1, rest.last());
    }

    List<Slice> unanswered() {
        return slices.stream().filter(slice -> slice.chunk == null).toList();
    }

    /** Keeps the answer to one of its pulls, and returns false for any other chunk. */
    boolean receive(Handover.Chunk chunk) {
        for (int place = 0; place < slices.size(); place++) {
            Slice slice = slices.get(place);
            if (slice.id == chunk.id() && slice.chunk == null && slice.range.contains(chunk.through())) {
                slice.chunk = chunk;
                estimateDensity(slice, chunk);
                if (chunk.through() < slice.range.last()) {
                    askAgainAfter(place, chunk.through());
                }
                return true;
            }
        }
        return false;
    }

    private void askAgainAfter(int place, long through) {
        Slice slice = slices.get(place);
        if (place == slices.size() - 1) {
            unasked = new HashRange(through + 1, unasked == null ? slice.range.last() : unasked.last());
        } else {
            slices.add(place + 1, new Slice(random.nextLong(), new HashRange(through + 1, slice.range.last())));
        }
    }

    private void estimateDensity(Slice slice, Handover.Chunk chunk) {
        hashesAnswered += widthOf(slice.range.first(), chunk.through());
        double byCount = Math.max(0, chunk.count()) / (double) Math.max(1, slice.limit);
        chunksFilled += Math.max(byCount, chunk.topics().length / (double) HandoverSource.CHUNK_BYTES);
        sliceWidth = TARGET_FILL * hashesAnswered / Math.max(chunksFilled, TARGET_FILL / 4);
    }

    /** Removes the next chunk in hash order, if it has come. */
    Handover.@Nullable Chunk poll() {
        return slices.isEmpty() || slices.get(0).chunk == null ? null : slices.remove(0).chunk;
    }

    private static double widthOf(long first, long last) {
        return ((last - first) >>> 1) * 2.0 + ((last - first) & 1) + 1;
    }
}
