package io.cleave.core.load;

/** What one answer to a fetch held of the topic with this hash. */
public record Delivery(long hash, int bytes) {
    /** Looking at a topic and finding nothing new costs this share of reading from it. */
    private static final double EMPTY_READ = 0.25;

    public double reads() {
        return bytes > 0 ? 1 : EMPTY_READ;
    }

    public Load load() {
        return new Load(0, 0, 0, bytes, reads(), 0);
    }
}
