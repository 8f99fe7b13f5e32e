/**
 * Brings partitions to their new owners. {@code HandoverDestination} runs an {@code Intake} for each range that is on its way in. That
 * gets the items from a {@code LiveSource}, by its {@code SourceLog} or by a {@code SourcePull}, or from a failed one by a replay. They
 * are served at once, and the {@code Rewriter} then writes them into the new owner's log. {@code HandoverSource} is the other end.
 */
package io.cleave.core.node.handover;
