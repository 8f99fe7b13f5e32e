package io.cleave.core.ring;

/** Which names are legal, and the one function that places a name on the ring. */
public final class TopicNames {
    /** The node that owns this name is the controller, which takes all deletions. No such topic need exist. */
    public static final String CONTROLLER = "controller";

    public static final int MAX_LENGTH = 249;
    public static final String RULE = "a topic's name is 1 to 249 printable ASCII characters without spaces";

    private TopicNames() {}

    public static boolean isLegal(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) <= ' ' || name.charAt(i) > '~') {
                return false;
            }
        }
        return !name.isEmpty() && name.length() <= MAX_LENGTH;
    }

    /** FNV-1a, then MurmurHash3's final mix, because ranges are cut by the high bits, which FNV mixes least. */
    public static long hash(CharSequence name) {
        long hash = 0xcbf29ce484222325L;
        for (int i = 0; i < name.length(); i++) {
            hash = (hash ^ name.charAt(i)) * 0x100000001b3L;
        }
        hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
        hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return hash ^ (hash >>> 33);
    }
}
