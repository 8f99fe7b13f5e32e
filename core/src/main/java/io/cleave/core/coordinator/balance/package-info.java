/**
 * Acts on measured load without being asked. {@code Rebalancer} evens out the nodes: {@code Evenness} compares them, {@code
 * OverloadedNodes} says when to act, and {@code MovePlanner} and {@code Drains} choose the moves. {@code PolicyRunner} follows the
 * policy: {@code Troubles} finds the slow and full owners, {@code LoadShedder} their remedies, {@code AutoSplitPlanner} and {@code
 * HotNodePlanner} keep an operator's limit, {@code MemoryPlanner} the nodes' own, {@code RelayedOwners} divides what needs relays, {@code NoisyOwners} moves it ahead of trouble,
 * and {@code AutoMergePlanner} joins what has cooled.
 */
package io.cleave.core.coordinator.balance;
