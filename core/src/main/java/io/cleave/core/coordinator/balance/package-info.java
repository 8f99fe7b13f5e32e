/**
 * Acts on measured load without being asked. {@code Rebalancer} evens out the nodes: {@code Evenness} compares them, {@code
 * OverloadedNodes} says when to act, and {@code MovePlanner} and {@code Drains} choose the moves. {@code PolicyRunner} follows the
 * policy, as {@code AutoSplitPlanner}, {@code HotNodePlanner} and {@code AutoMergePlanner} advise.
 */
package io.cleave.core.coordinator.balance;
