/**
 * What a group stores for Kafka's consumer protocol (KIP-848): who subscribes to what, and who holds which partition. Only a {@link
 * io.cleave.core.group.roster.RosterChange} alters a {@link io.cleave.core.group.roster.Roster}, and an {@link
 * io.cleave.core.group.roster.Assignor} says who should hold what.
 */
package io.cleave.core.group.roster;
