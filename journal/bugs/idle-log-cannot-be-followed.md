# A move from an idle node never caught up

Status: fixed. No release had it by default.

**Found by** `OperatorIT` and `GrowthSimulationTest`, once [destinations read their sources' logs](../serve-before-rewriting.md) by default. One move among 400 nodes had stalled in the same way, perhaps for the same reason.

**How it showed.** The move made no progress for 30 s and was aborted, again and again.

**Cause.** A destination asked the bookies how far the log was durable, and they know that only from later entries. For a log with one entry, or with an open ledger that was still empty, they said 0, which counted as a failed read.
The model of the log in the core's simulation soon gives a true number.

**Fix.** A destination also goes by the number that its source gives in answer to a greeting. If the log still can't be read, it pulls.
At first a restarted source answered greetings that were meant for its last incarnation, so a destination read entries that weren't durable. One seed of the groups' simulation showed that, and a source now ignores them.

**Test.** `ReplayCacheTest.aDestinationCatchesUpByItsSourcesWordWhenTheBookiesKnowOfNothing`.
