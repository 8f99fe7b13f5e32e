package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Family;
import io.cleave.core.table.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Notes carriers' names and retentions in the table. News that comes late does no lasting harm, since the owner then corrects it. */
public final class UnnotedCarriers {
    /** Tenants set these commits off, so they are kept this far apart. */
    private static final long INTERVAL_MS = 100;

    private final TermClock time;
    private final Map<String, Control.CarrierNews> told = new LinkedHashMap<>();
    private long dueAt;

    public UnnotedCarriers(TermClock time) {
        this.time = time;
    }

    public void heard(Control.CarrierNews news) {
        if (TopicNames.isLegal(news.name())
                && news.partitions() >= Family.Notes.DELETED
                && news.partitions() <= TopicNames.MAX_PARTITIONS
                && told.size() < Family.MAX_NOTED_CARRIERS) {
            told.put(news.name(), news);
        }
    }

    public void record(CommitDraft draft, Table table) {
        while (!told.isEmpty() && time.now() >= dueAt) {
            String name = told.keySet().iterator().next();
            Control.CarrierNews news = Objects.requireNonNull(told.remove(name));
            if (ReservedNames.isNews(news, table)) {
                Family entry = ReservedNames.entryAfter(news, table);
                FamilyChanges.keepFromExpiry(entry, draft, table);
                FamilyChanges.put(entry, draft);
                draft.because(
                        "the topic " + name + (news.partitions() > 0 ? " is a carrier" : " is no longer a carrier")
                                + FamilyChanges.describeRetention(entry, table));
                dueAt = time.now() + INTERVAL_MS;
            }
        }
    }
}
