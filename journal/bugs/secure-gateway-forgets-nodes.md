# A secure gateway forgot the cluster's nodes while it had no clients

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** The only node in `--bootstrap` was killed, and the gateway had no client for 35 s. A new producer then timed out, though three nodes were serving.

**Cause.** The ring lived only in each token's connections to the cluster, which are closed 30 s after that token's last client has gone.

**Fix.** The gateway keeps the newest ring that any token has learned, and logs in at its nodes too.

**Cost.** None known. The cluster's id is still forgotten, so only the certificates tell another cluster at a reused address from this one.

**Test.** `UpstreamsTest`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
