/**
 * What the lease holder decides, as a state machine on one thread. Read it in this order:
 *
 * <ol>
 *   <li>The outline. {@code Coordinator} asks each concern in turn, the most urgent first, to fill a {@code Draft},
 *       which becomes a {@code Decision}. They see the table as {@code Holdings} and the time as {@code Attention}.
 *       {@code Notices} tells nodes what has landed.
 *   <li>Nodes. {@code Liveness} judges them, with {@code Grace} and {@code MachineSymptoms}. {@code Membership} admits
 *       and evicts them, {@code Founding} deals out a new ring and {@code Departures} sees off those that stop.
 *       {@code Earshot} notices when the coordinator is the one that is cut off.
 *   <li>A failover. {@code LogClosings} fences the log, {@code Wills} chooses and warns heirs by {@code Placement},
 *       {@code Failover} passes the partitions to them, and {@code Settlement} records their adoptions.
 *   <li>Starting a split. {@code Requests} holds each {@code Request} until it has an {@code Answer}. {@code Surveys}
 *       asks the owner, {@code CutPlanner} chooses the cuts and {@code SplitPlanner} the destinations. {@code Steering}
 *       has the other requests.
 *   <li>Seeing it through. {@code SplitSteps} takes it from phase to phase by what {@code SplitProgress} has heard,
 *       with the edits in {@code Splits}.
 *   <li>Acting unasked, by the measured {@code Loads}. {@code Rebalancer} evens out the nodes, and {@code Autopilot}
 *       carries out the policy with {@code HotPartitions} and {@code ColdNeighbours}.
 *   <li>For people: {@code Overview} and {@code HeatHistory}.
 * </ol>
 */
package io.cleave.core.coordinator;
