# Strangers' logins delayed a gateway's readers and filled its log

Status: fixed.

**Found by** a review of the bounds on the remaining requests, with real processes.

**How it showed.** While 500 connections showed unknown tokens, a tenant's queries waited up to 3.5 s, on a machine with five runnable threads for each core. The gateway logged an error for each attempt.

**Cause.** A gateway checks a new token by logging in to nodes with it, and made those TLS handshakes on the thread for all queries.

**Fix.** They have a thread of their own, and refusals are logged once a second at most.

**Cost.** One more thread.

**Test.** `StrangersLoginsTest`, which failed without either part of the fix. With real processes and a like load, the tenant now waited 0.5 s at most. The earlier run also had the gateway's sessions full, so the two differ in more than the fix.
