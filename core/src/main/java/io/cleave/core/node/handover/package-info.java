/**
 * Moves topics' metadata between nodes. {@code HandoverSource} answers pulls. {@code HandoverDestination} runs an {@code Intake} for
 * each range that is on its way in, which gets it from a live node by a {@code MetadataCopy}, or from a failed one by a
 * replay. If it continues logs, it follows a live node's {@code SourceLog} instead, serves at once, and leaves the rest to the {@code Rewriter}.
 */
package io.cleave.core.node.handover;
