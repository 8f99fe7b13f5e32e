package io.cleave.core.load;

import java.util.Comparator;
import java.util.stream.Stream;

/**
 * What clients ask of a topic, a partition or a node in a second. Whatever compares loads uses their {@link #total}.
 *
 * @param appends records, which came in {@code batches}
 * @param reads how often a fetch was answered about a topic; see {@link Delivery#reads}
 */
public record Load(
        double appends, double batches, double bytesIn, double bytesOut, double reads, double groupRequests) {
    public static final Load NONE = new Load(0, 0, 0, 0, 0, 0);

    // What each costs its owner in CPU time, against an append of one empty record. workloads/extra/calibrate-load
    // measures them. Bytes get the upper end of its results, at which a full 10 Gbit/s link weighs about as much as
    // a full owner's thread. See journal/measure-of-load.md.
    private static final double RECORD = 0.07;
    private static final double BATCH = 1 - RECORD;
    private static final double BYTE_IN = 0.4 / 1000;
    private static final double BYTE_OUT = 0.1 / 1000;
    private static final double READ = 1.3;
    private static final double GROUP_REQUEST = 20;

    public enum Part {
        APPENDS("appends"),
        BYTES_IN("bytes in"),
        BYTES_OUT("bytes out"),
        READERS("readers"),
        GROUPS("groups");

        private final String label;

        Part(String label) {
            this.label = label;
        }

        public String label() {
            return label;
        }
    }

    /** Of so many empty records, each in a batch of its own. Its total is that number. */
    public static Load ofAppends(double appends) {
        return new Load(appends, appends, 0, 0, 0, 0);
    }

    public static double costOfAppend(int records, int bytes) {
        return BATCH + RECORD * records + BYTE_IN * bytes;
    }

    /** How many appends of one empty record would cost a node as much. */
    public double total() {
        return cost(Part.APPENDS) + cost(Part.BYTES_IN) + cost(Part.BYTES_OUT) + cost(Part.READERS) + cost(Part.GROUPS);
    }

    /** What the part adds to the total. */
    public double cost(Part part) {
        return switch (part) {
            case APPENDS -> batches + RECORD * (appends - batches);
            case BYTES_IN -> BYTE_IN * bytesIn;
            case BYTES_OUT -> BYTE_OUT * bytesOut;
            case READERS -> READ * reads;
            case GROUPS -> GROUP_REQUEST * groupRequests;
        };
    }

    public Part largestPart() {
        return Stream.of(Part.values())
                .max(Comparator.comparingDouble(this::cost))
                .orElseThrow();
    }

    public Load plus(Load other) {
        return new Load(
                appends + other.appends,
                batches + other.batches,
                bytesIn + other.bytesIn,
                bytesOut + other.bytesOut,
                reads + other.reads,
                groupRequests + other.groupRequests);
    }

    public Load times(double factor) {
        return new Load(
                factor * appends,
                factor * batches,
                factor * bytesIn,
                factor * bytesOut,
                factor * reads,
                factor * groupRequests);
    }
}
