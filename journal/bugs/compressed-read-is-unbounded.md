# One `read` of a compressed topic gave 408 MB

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** Cleave's client returned 4,000 repetitive records of 100 KB from one call, where about a megabyte is promised.

**Cause.** The limit counted compressed bytes.

**Fix.** A page ends once its unpacked records reach 1 MiB, also within a batch.

**Test.** `PageTest`.

**Cost.** Each further page of such a topic fetches and unpacks its batch again.
