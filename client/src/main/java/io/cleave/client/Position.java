package io.cleave.client;

/**
 * A place to read from that says which topic of its name it belongs to, as a bare offset can't. A reader that is given one never
 * skips the first records of a topic that has been deleted and created again: it fails with {@link StalePositionException}.
 * To keep one, store its four fields.
 *
 * @param life a positive number that tells the topic from earlier and later ones of its name, or 0 for whichever has the name
 */
public record Position(String topic, int partition, long life, long offset) {
    public Position {
        if (life < 0) {
            throw new IllegalArgumentException("a topic's life is positive, not " + life);
        }
    }
}
