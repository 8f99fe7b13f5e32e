package io.cleave.core.ring;

/** Which transactional ids a producer may have, and where each lies on the ring. */
public final class TransactionalIds {
    public static final int MAX_LENGTH = 1024;

    private TransactionalIds() {}

    public static boolean isLegal(String id) {
        return !id.isEmpty() && id.length() <= MAX_LENGTH;
    }

    /** The owner of this hash is the coordinator of the id's transactions. */
    public static long hash(String id) {
        return ItemKeys.hash("transaction " + id);
    }
}
