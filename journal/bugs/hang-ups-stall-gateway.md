# Producers that hung up together stalled a gateway's appends

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** A tenant had 400,000 batches for different partitions waiting at a gateway, and closed 2,000 other connections that had each appended once. Another tenant's append took 12 s.

**Cause.** For each hang-up, the thread that serves all appends went through all of the token's waiting batches and remembered gaps.

**Fix.** Hang-ups are collected, and share one such pass at the start of the next poll. Nothing is sent before that.

**Cost.** None.

**Tests.** `ManyHangUpsTest`, which fails without the fix. On real processes the other tenant's longest append now takes 0.2 s.
