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

/** Notes carriers' names in the table. News that comes late does no lasting harm, since the owner then corrects it. */
public final class UnnotedCarriers {
    /** Tenants set these commits off, so they are kept this far apart. */
    private static final long INTERVAL_MS = 100;

    private final TermClock time;
    private final Map<String, Integer> told = new LinkedHashMap<>();
    private long dueAt;

    public UnnotedCarriers(TermClock time) {
        this.time = time;
    }

    public void heard(Control.CarrierNews news) {
        if (TopicNames.isLegal(news.name())
                && news.partitions() >= Family.Notes.DELETED
                && news.partitions() <= TopicNames.MAX_PARTITIONS
                && told.size() < Family.MAX_NOTED_CARRIERS) {
            told.put(news.name(), news.partitions());
        }
    }

    public void record(CommitDraft draft, Table table) {
        while (!told.isEmpty() && time.now() >= dueAt) {
            String name = told.keySet().iterator().next();
            int partitions = Objects.requireNonNull(told.remove(name));
            if (ReservedNames.isNews(name, partitions, table)) {
                Family entry = table.familyEntry(name);
                FamilyChanges.put(entry.with(entry.notes().withCarrier(partitions)), draft);
                draft.because("the topic " + name + (partitions > 0 ? " is a carrier" : " is no longer a carrier"));
                dueAt = time.now() + INTERVAL_MS;
            }
        }
    }
}
