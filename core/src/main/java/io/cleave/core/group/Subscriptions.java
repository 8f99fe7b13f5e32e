package io.cleave.core.group;

import io.cleave.core.ring.ItemKeys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;

/**
 * What a member offers for each protocol that it supports, with the one that it prefers first.
 *
 * @param namesUnlistedTopic whether it asks for a topic that a leader with a pattern wouldn't find
 */
public record Subscriptions(Map<String, Bytes> byProtocol, long digest, boolean namesUnlistedTopic) {
    /** It reads every byte, so call it off the node's thread. */
    public static Subscriptions of(Map<String, Bytes> byProtocol) {
        MessageDigest sha256 = ItemKeys.sha256();
        byProtocol.forEach((protocol, bytes) -> {
            sha256.update((protocol + " " + bytes.size() + " ").getBytes(StandardCharsets.UTF_8));
            sha256.update(bytes.array());
        });
        return new Subscriptions(byProtocol, ByteBuffer.wrap(sha256.digest()).getLong(), false);
    }

    public Subscriptions namingUnlistedTopic() {
        return new Subscriptions(byProtocol, digest, true);
    }

    List<String> protocols() {
        return List.copyOf(byProtocol.keySet());
    }

    long bytes() {
        return byProtocol.values().stream().mapToLong(Bytes::size).sum();
    }
}
