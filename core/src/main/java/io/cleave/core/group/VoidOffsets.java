package io.cleave.core.group;

import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.GroupChange.RemoveOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes room in a large group by dropping the offsets of deleted topics, which count for nothing any more. A small group keeps them
 * until they expire, which costs less than asking after their topics.
 */
public final class VoidOffsets {
    private VoidOffsets() {}

    /** In sixteenths of the size from which it takes no more members or offsets. */
    public static int fullnessOf(Group group) {
        return group.storedBytes() / (Group.FULL_BYTES / 16);
    }

    /** By topic. Each one's topic existed when it was committed. */
    public static Map<String, List<PutOffset>> candidatesIn(Group group) {
        Map<String, List<PutOffset>> byTopic = new LinkedHashMap<>();
        for (PutOffset each : group.offsets().values()) {
            if (each.committed().topicLife() != CommittedOffset.ANY_LIFE) {
                byTopic.computeIfAbsent(each.key().topic(), topic -> new ArrayList<>(1))
                        .add(each);
            }
        }
        return byTopic;
    }

    /** For candidates whose topics were found to be missing afterwards. One that has been committed again since stays. */
    static void drop(GroupEditor editor, List<PutOffset> candidates) {
        for (PutOffset each : candidates) {
            if (editor.room.onDisk()
                    && each.equals(editor.group.offsets().get(each.key()))
                    && !editor.group.pending().keys().contains(each.key())) {
                editor.apply(new RemoveOffset(each.key()));
            }
        }
    }
}
