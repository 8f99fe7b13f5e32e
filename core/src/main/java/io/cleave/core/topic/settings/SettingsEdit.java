package io.cleave.core.topic.settings;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change that a client wants made to whatever settings a topic has by then.
 *
 * @param removed the settings that go back to their defaults
 */
public record SettingsEdit(Map<TopicSetting, Long> given, Set<TopicSetting> removed) {
    public static final SettingsEdit NONE = new SettingsEdit(Map.of(), Set.of());

    /** Every setting that isn't given goes back to its default. */
    public static SettingsEdit replacingAll(Map<TopicSetting, Long> given, int formatLevel) {
        Set<TopicSetting> editable = TopicSetting.allAt(formatLevel);
        editable.removeAll(TopicSetting.FIXED);
        return new SettingsEdit(given, editable);
    }

    public TopicSettings applyTo(TopicSettings current) {
        Map<TopicSetting, Long> values = new EnumMap<>(TopicSetting.class);
        values.putAll(current.values());
        values.keySet().removeAll(removed);
        given.keySet().forEach(setting -> values.compute(setting, (same, old) -> valueFor(setting, current)));
        return current.changedTo(values);
    }

    /**
     * Edits count in the order of their tickets, whenever and however often they arrive. So this leaves alone each setting
     * that has been edited with that ticket or a later one, and returns {@code current} if no other is left.
     */
    public TopicSettings applyTo(TopicSettings current, long ticket) {
        Map<TopicSetting, Long> values = new EnumMap<>(TopicSetting.class);
        Map<TopicSetting, Long> tickets = new EnumMap<>(TopicSetting.class);
        values.putAll(current.values());
        tickets.putAll(current.tickets());
        for (TopicSetting setting : touched()) {
            if (tickets.getOrDefault(setting, 0L) < ticket) {
                tickets.put(setting, ticket);
                values.compute(setting, (same, old) -> valueFor(setting, current));
            }
        }
        return tickets.equals(current.tickets())
                ? current
                : new TopicSettings(current.version() + 1, values, tickets, current.partitions());
    }

    /**
     * Whether it would leave the cleanup policy alone for a later ticket's sake, although the policy isn't as it asks. That later edit may
     * have changed only the policy's other word, and so need not have replaced this one. It must then be made with a new ticket.
     */
    public boolean wouldBeLost(TopicSettings current, long ticket) {
        TopicSetting policy = TopicSetting.CLEANUP_POLICY;
        return current.tickets().getOrDefault(policy, 0L) > ticket
                && applyTo(current).valueOf(policy) != current.valueOf(policy);
    }

    private @Nullable Long valueFor(TopicSetting setting, TopicSettings current) {
        Long value = given.get(setting);
        if (value == null || setting != TopicSetting.CLEANUP_POLICY) {
            return value;
        }
        return CleanupPolicy.edited(current.valueOf(setting), value);
    }

    private Set<TopicSetting> touched() {
        Set<TopicSetting> touched = EnumSet.noneOf(TopicSetting.class);
        touched.addAll(given.keySet());
        touched.addAll(removed);
        return touched;
    }
}
