package io.cleave.core.group;

import io.cleave.core.ring.HashRange;
import java.util.List;

/**
 * The groups that one node holds.
 *
 * @param served the hashes for which the list is known to be whole and current
 */
public record GroupList(List<GroupResponse.Summary> groups, List<HashRange> served) {}
