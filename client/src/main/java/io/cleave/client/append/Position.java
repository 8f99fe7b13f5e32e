package io.cleave.client.append;

/** Where a producer stands in one topic: what its next batch will be stamped with. */
record Position(long producer, short epoch, int sequence) {
    /** Far enough below the end of the sequence numbers that no batch can wrap around. */
    private static final int LAST_SEQUENCE = 1 << 30;

    Position after(int records) {
        return new Position(producer, epoch, sequence + records);
    }

    boolean isExhausted() {
        return sequence > LAST_SEQUENCE;
    }
}
