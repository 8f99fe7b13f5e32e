# A restore undid part of a bulk change of tokens

Status: fixed.

**Found by** independent testing.

**How it showed.** Of 1,000 tenants whose scope was narrowed after the backup, 410 had the old one again.

**Cause.** `CarriedSettings` dropped changes until the rest fitted into one znode.

**Fix.** The rest lie in children of that znode. A candidate commits them in instalments, and begins no term until the last is in the table.

**Test.** `NewEpochTest.changesOfTokensThatFillSeveralCommitsAreAllTakenOver`.

**Cost and limits.** Each instalment takes a fence. Between two of them a client may log in with its old scope, but no node has been admitted by then. An earlier build that leads first still takes over only the first part.
