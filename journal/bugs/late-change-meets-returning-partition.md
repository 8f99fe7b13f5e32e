# A late change acted once its partition had come back to the node

Status: fixed.

**Found by** a reviewer, who saw that the simulator's `OldGroupRequests` gives every copy the ring that it was sent on. A stock client names no ring, so the simulation said nothing about it.

**How it showed.** On real processes, a partition moved from one node to another. A client connected to the first, as one with old routes does, and then committed 100 and deleted all records at the second. A record was appended, and the partition moved back.
The first attempts then arrived. The offset went back to 20, and the acknowledged record was hidden.

**Cause.** A node refused the connections that were open when it gave a range away. Those that began while the range was away were served once it was back. Nodes don't tell each other of direct clients' commits, and a repeated deletion of records only yields to the topic's deletion.

**Fix.** A range's return now counts like its departure: older connections are refused for it, once (`Returns`).
`OldGroupRequests` now says what it leaves out, and which tests cover that.

The first fix kept what a node had owned in its memory, and a restarted node took its first partition for the return of all. That left the connections that began after that, and on real processes the same harm followed.
A node's own disk may be empty or old, so the table now keeps the ranges that have passed from each node to another (`FormerRanges`). Every process works them out as it applies a commit, and snapshots carry them.
Taking every partition that a restarted node gets for a return would have needed no format, but would cost an error also where a partition has never been.

**What it costs.** A healthy stock client that is connected directly can have one more change refused after a partition's return, on a connection that it opened while that was away. The refusal is the same as after a departure.
A move to a node that has never had the range costs nothing, and Cleave's client and gateways name their ring, so they aren't affected. But a restart no longer makes a node forget.
In a small cluster that has been through many failovers or rolling restarts, most moves are therefore returns.

Sarama commits and fetches over one connection, so the refusal can end a fetch too. Its application is then told `EOF`, and that partition isn't read for 2 s. A tester saw this in 8 of 8 returns, and we saw it in 5 of 5.
Its group doesn't rebalance, and nothing is lost or read twice. Leaving the connection open wasn't built: its commits would be refused until it had rejoined, and a member that closed meanwhile would lose its last.

Snapshots and backups have a new field, of about 20 bytes a range and at most 1,024 ranges a node. Beyond that the narrowest gaps are filled, which only adds refusals. No release exists yet, so there is no new format level.

**What the table can't know.** A snapshot that b7274e2 wrote lists no former ranges, and a restored table lacks the moves since its backup. A client that kept its routes from before was therefore unprotected.
On real processes, after a restore, the offset went back and a record was hidden at both nodes that we tried. With the third fix, neither happened.
A snapshot now says whether its list is complete. It isn't if b7274e2 wrote it, or once the table has begun a new epoch, by a restore, an accepted loss or a fork. Every range that a node gets then counts as a return.
Nothing shows when the last client has dropped its old routes, so that holds for good. In such a cluster any move can cost a direct stock client the one refusal.

**Tests.** `MovedGroupIT.changesThatWereSentWhileTheGroupWasAwayUndoNothingOnceItIsBack` fails without the first fix, and `RestartedOwnerIT` without the second: the offset goes back to 20, and the record is hidden.
`ReturnsTest` and `FormerRangesTest` cover splits, merges, skipped tables, older snapshots and the limit. `ReturnsTest`'s two tests of a restore and an upgrade fail without the third fix.
