/**
 * An owner's work for the records that outlive their logs: its part in the rounds of expiry, and when it rewrites and
 * compacts. Start at {@link io.cleave.core.node.keep.Keeper}.
 */
package io.cleave.core.node.keep;
