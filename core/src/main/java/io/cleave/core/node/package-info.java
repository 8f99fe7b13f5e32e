/**
 * What a node decides, as a state machine on one thread. Read it in this order:
 *
 * <ol>
 *   <li>The outline. {@code Node} joins the cluster and has an {@code Owner} for each incarnation, whose state is an
 *       {@code Estate}. {@code Broker} is what clients ask of it, and {@code Surroundings} is all that it can reach.
 *   <li>Serving. {@code Desk} takes each {@code Request} to its topics, by way of the {@code WaitingRoom}.
 *       {@code Holding} says who may serve a range on which ring, which is the first promise, and {@code CatchUp}
 *       fetches a ring that a client is ahead with. {@code News} shows live readers what has become durable.
 *   <li>A hand-over. {@code Giver} answers pulls. {@code Taker} runs an {@code Intake} for each range that is on its
 *       way in, whose {@code Copy} moves a {@code Cursor} along and fills a {@code Stage}.
 *   <li>A failover. The same {@code Intake} gets a {@code Replay} of the closed log from {@code Archives}, which
 *       has had its {@code Replayer} at work since the writer was suspected. {@code Checkpointer} and its
 *       {@code Bookmarks} keep that replay short.
 *   <li>Beside these, {@code LoadMeter} and {@code Surveyor} measure load for the coordinator, and {@code Rehearsal}
 *       warms the code up on {@code MemoryLogs}.
 * </ol>
 */
package io.cleave.core.node;
