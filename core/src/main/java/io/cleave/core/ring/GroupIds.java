package io.cleave.core.ring;

/** Which ids a consumer group may have, and where each lies on the ring. */
public final class GroupIds {
    public static final int MAX_LENGTH = 1024;

    /** No topic's name has a space, so a group and a topic may have the same name. */
    private static final String PREFIX = "group ";

    private GroupIds() {}

    public static boolean isLegal(String id) {
        return !id.isEmpty() && id.length() <= MAX_LENGTH;
    }

    /** The owner of this hash is the group's coordinator. */
    public static long hash(String id) {
        return ItemKeys.hash(PREFIX + id);
    }
}
