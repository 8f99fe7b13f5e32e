package io.cleave.core.model;

import java.util.ArrayList;
import java.util.List;

/** An incarnation of the {@link HandOverModel}, and its log. It has at most one tenure, so its number also names that. */
final class ModelNode {
    enum Role {
        IDLE,
        /** It rewrites the range, and serves only afterwards. */
        STAGING,
        SERVING,
        SEALED,
        GONE
    }

    static final int NONE = -1;

    List<ModelEntry> entries = List.of();
    int durable;
    int replayFrom;
    int firstKept;
    int lostEntry = NONE;
    boolean isClosed;

    Role role = Role.IDLE;

    /** Each item's history, or "" if it is unknown. */
    List<String> items = List.of();

    /** The item that is rewritten next, or {@link #NONE} once the adoption is in the log. */
    int unwritten = NONE;

    /** Where its {@code CONTINUE} lies while that is open. */
    int continuedAt = NONE;

    int source = NONE;
    int sourceEnd;

    /** What the source has answered to its request for a seal. */
    int sealedAt = NONE;

    /** After an accepted loss: it acknowledges nothing until a replay may start here or later. */
    int heldUntilStart = NONE;

    ModelNode copy() {
        ModelNode copy = new ModelNode();
        copy.entries = entries;
        copy.durable = durable;
        copy.replayFrom = replayFrom;
        copy.firstKept = firstKept;
        copy.lostEntry = lostEntry;
        copy.isClosed = isClosed;
        copy.role = role;
        copy.items = items;
        copy.unwritten = unwritten;
        copy.continuedAt = continuedAt;
        copy.source = source;
        copy.sourceEnd = sourceEnd;
        copy.sealedAt = sealedAt;
        copy.heldUntilStart = heldUntilStart;
        return copy;
    }

    void write(ModelEntry.Kind kind, int item, String history, int tableEpoch) {
        List<ModelEntry> longer = new ArrayList<>(entries);
        longer.add(new ModelEntry(kind, item, history, source, sourceEnd, tableEpoch, replayFrom));
        entries = longer;
        durable = kind == ModelEntry.Kind.APPEND ? durable : entries.size();
    }

    void change(int item, String history) {
        List<String> changed = new ArrayList<>(items);
        changed.set(item, history);
        items = changed;
    }

    /** Only its log is left, which ends there. */
    void close(int end) {
        entries = entries.subList(0, end);
        durable = end;
        isClosed = true;
        role = Role.GONE;
        items = List.of();
        unwritten = continuedAt = source = sealedAt = heldUntilStart = NONE;
        sourceEnd = replayFrom = 0;
    }

    /** Where a replay of so many entries starts. */
    int startFor(int end) {
        return end == 0 ? 0 : entries.get(end - 1).replayFrom();
    }

    long fingerprint() {
        long sum = items.hashCode();
        for (ModelEntry entry : entries) {
            sum = ModelState.mix(sum, entry.fingerprint());
        }
        long fields = role.ordinal() * 2L + (isClosed ? 1 : 0);
        for (int field : new int[] {
            durable,
            replayFrom,
            firstKept,
            lostEntry,
            unwritten,
            continuedAt,
            source,
            sourceEnd,
            sealedAt,
            heldUntilStart
        }) {
            fields = fields * 32 + field + 1;
        }
        return ModelState.mix(sum, fields);
    }
}
