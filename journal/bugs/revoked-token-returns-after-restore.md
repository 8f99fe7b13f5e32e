# Revoked tokens worked until a new epoch's first commit

Status: fixed.

**Found by** independent testing.

**How it showed.** For 14 s after a restore, a revoked client logged in, and a revoked operator read the history and the metrics.

**Cause.** Logins went by the restored table, which has the backup's tokens.

**Fix.** For logins an epoch's first table counts as none, and the revocations that the process remembers apply to any table, or to the file alone. See `StoreVerifier.forLogins`.

**Test.** `NewEpochTest.loginsGoNeitherByAnEpochsFirstTableNorByAFileThatListsARevokedToken`.

**Cost and limits.** Until the first commit, clients can't log in, and only tokens in the file can read the admin API.
