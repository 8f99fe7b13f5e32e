/**
 * Expiry in a cluster where some records outlive their logs. {@link io.cleave.core.coordinator.expiry.RoundRunner} begins
 * rounds and releases their cuts, on the proof that {@code SweptRanges} gathers. The rest only decides when: {@code
 * RoundPlanner} how much a round takes, and {@code EarlyReclaim} at what age.
 */
package io.cleave.core.coordinator.expiry;
