/**
 * What every node does to the logs in the background, on threads that may block.
 *
 * <p>{@code Repairer} follows a {@code RepairPlan}, with {@code Absences} and a {@code CopyFiller}. {@code Scrubber}
 * looks for damage that no reader has met, when its {@code ScrubPlan} says, and {@code CopyReport} says how things stand.
 *
 * <p>{@code Retention} times expiry. {@code Reaper} has {@code Expirer} shorten the chains by their {@code Ages}, and
 * then {@code DiskSweeper} delete files.
 */
package io.cleave.server.log.upkeep;
