package io.cleave.core.node.serve;

import io.cleave.core.access.Scope;
import io.cleave.core.access.TenantPrefixes;
import io.cleave.core.access.Token;
import io.cleave.core.topic.TopicMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a node's memory for groups. A group belongs to a tenant, as {@link TenantPrefixes} says, or to nobody.
 * A tenant's groups must leave as much free as they hold, so others always find room.
 */
final class GroupMemory {
    /** Subscriptions are kept outside the topics' memory, and may take this fraction of its size. */
    private static final int SUBSCRIPTION_SHARE = 8;

    /** New groups stop at this fraction of the limit for topics, so that a flood of them leaves room for new topics. */
    private static final int GROUP_SHARE = 2;

    private static final class Use {
        long heapBytes;
        long subscriptionBytes;
    }

    private final long groupLimitBytes;
    private final long subscriptionLimitBytes;
    private final Use nobodys = new Use();
    private final Use all = new Use();
    private final Map<String, Use> byTenant = new HashMap<>();
    private final TenantPrefixes prefixes;

    /** It begins with no groups. */
    GroupMemory(TopicMemory memory, List<Token> tokens) {
        groupLimitBytes = memory.limitBytes() / GROUP_SHARE;
        subscriptionLimitBytes = memory.capacityBytes() / SUBSCRIPTION_SHARE;
        prefixes = new TenantPrefixes(tokens, Scope::groups);
    }

    void add(String groupId, long heapBytes, long subscriptionBytes) {
        Use use = useOf(groupId);
        all.heapBytes -= countedBytes(use);
        use.heapBytes += heapBytes;
        all.heapBytes += countedBytes(use);
        use.subscriptionBytes += subscriptionBytes;
        all.subscriptionBytes += subscriptionBytes;
    }

    boolean admitsNew(String groupId) {
        Use use = useOf(groupId);
        return groupLimitBytes - all.heapBytes > (use == nobodys ? 0 : use.heapBytes);
    }

    /** The limit is twice that for new groups, so that groups go on working at an heir that has as many of its own. */
    boolean admitsGrowth(String groupId) {
        Use use = useOf(groupId);
        return use.heapBytes < (use == nobodys ? 2 * groupLimitBytes : groupLimitBytes);
    }

    long subscriptionRoom(String groupId) {
        Use use = useOf(groupId);
        long free = subscriptionLimitBytes - all.subscriptionBytes;
        return use == nobodys ? free : Math.min(free, subscriptionLimitBytes / 2 - use.subscriptionBytes);
    }

    /** What a tenant has gained by growing or inheriting takes no room from the new groups of others. */
    private long countedBytes(Use use) {
        return use == nobodys ? use.heapBytes : Math.min(use.heapBytes, groupLimitBytes / 2);
    }

    @Nullable
    String tenantOf(String groupId) {
        return prefixes.tenantOf(groupId);
    }

    private Use useOf(String groupId) {
        String tenant = tenantOf(groupId);
        return tenant == null ? nobodys : byTenant.computeIfAbsent(tenant, absent -> new Use());
    }
}
