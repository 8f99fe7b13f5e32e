# A commit that was sent to an evicted node's stand-in undid a rewind

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** Sarama's commit to a stand-in was held up. It repeated that at the heir and rewound. The group then moved to the stand-in's node, which stored the held commit.

**Cause.** `LateRule` assumed that no client sends a commit to a node that has never been named the owner.

**Fix.** For a client that may have been shown stand-ins, only a connection that is younger than the tenure gets that benefit.

**Tests.** `LateGroupChangesTest.aCommitThatWasSentToANodeBeforeThatEverOwnedTheGroupUndoesNoRewind`.

**Cost.** After a move, a client without a software name may have to repeat a rewind over a new connection.

**A wrong guess.** Dropping the assumption for every client refused healthy ones that were already connected to the new owner, as `LateTopicChangesTest` showed.
