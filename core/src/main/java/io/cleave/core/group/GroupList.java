package io.cleave.core.group;

import io.cleave.core.ring.HashRange;
import java.util.List;

/**
 * The groups that one node holds.
 *
 * @param served the hashes for which the list is known to be whole and current
 * @param othersHaveOwners whether, by this node's table, every other hash has a live owner that a client can ask
 */
public record GroupList(List<GroupResponse.Summary> groups, List<HashRange> served, boolean othersHaveOwners) {}
