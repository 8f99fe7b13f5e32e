package io.cleave.core.ring;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Which names are legal, and the one function that places a name on the ring. */
public final class TopicNames {
    /** The node that owns this name is the controller, which takes all deletions. No such topic need exist. */
    public static final String CONTROLLER = "controller";

    public static final int MAX_LENGTH = 249;
    public static final int MAX_PARTITIONS = 1024;
    public static final String RULE = "a topic's name is 1 to 249 printable ASCII characters without spaces";

    /** 2^64 divided by the golden ratio. Steps of this size spread any number of partitions evenly around the ring. */
    private static final long PARTITION_STRIDE = 0x9E3779B97F4A7C15L;

    private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);

    private TopicNames() {}

    /** The length comes first, since a request's name is checked for each of its partitions. */
    public static boolean isLegal(String name) {
        if (name.isEmpty() || name.length() > MAX_LENGTH) {
            return false;
        }
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) <= ' ' || name.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    /**
     * The first 64 bits of the name's SHA-256. A hash identifies its topic, so whoever could make up a second name with
     * the same hash could keep the first from being created. That takes about 2^64 tries.
     *
     * <p>{@link HashRange#format} shows it as the first 16 digits that {@code sha256sum} prints.
     */
    public static long hash(CharSequence name) {
        return HASHERS.get().hash(name);
    }

    /** Where one of a topic's partitions lies. It needs only the name's hash, so that a topic's id is enough to route by. */
    public static long hashOfPartition(long nameHash, int index) {
        return nameHash + index * PARTITION_STRIDE;
    }

    /** Reuses its buffer, since allocating for each name would take as long as hashing it. */
    private static final class Hasher {
        private final byte[] buffer = new byte[MAX_LENGTH];
        private final ByteBuffer digest = ByteBuffer.wrap(buffer);
        private final MessageDigest sha256;

        Hasher() {
            try {
                sha256 = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every Java platform has SHA-256", e);
            }
        }

        /** Legal names are ASCII and fit in the buffer. Any other gets some hash, and is refused elsewhere. */
        long hash(CharSequence name) {
            int length = Math.min(name.length(), buffer.length);
            for (int i = 0; i < length; i++) {
                buffer[i] = (byte) name.charAt(i);
            }
            sha256.update(buffer, 0, length);
            try {
                sha256.digest(buffer, 0, buffer.length);
            } catch (DigestException e) {
                throw new IllegalStateException("a digest fits in the buffer", e);
            }
            return digest.getLong(0) + Long.MIN_VALUE;
        }
    }
}
