/**
 * Passes an evicted node's partitions on. {@code LogClosings} has its log fenced and closed, {@code HeirPlanner} chooses and
 * warns the heirs, and {@code Failover} commits the change of owner. {@code FollowerPlanner} keeps an heir ready for each very
 * busy node, and {@code SizeNotes} leaves unusual sizes in the table for a successor.
 */
package io.cleave.core.coordinator.failover;
