/**
 * Copies one partition's records into new segments, and compacts them on the way. Start at {@link
 * io.cleave.core.rewrite.Rewrite}. Nothing here runs on the node's thread, and {@code node/keep} decides when it runs.
 */
package io.cleave.core.rewrite;
