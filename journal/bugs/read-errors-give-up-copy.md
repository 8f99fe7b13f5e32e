# Passing read errors on the last disk gave up its records

Status: fixed.

**Found by** independent testing.

**How it showed.** Two disks were given up. While repair copied from the third, its reads failed for 5 s. Readers then passed 62 of 1,800 records for good, which that disk still had.

**Cause.** A bookie gives the same answer for an entry that it can't read as for one that it may have forgotten. Reads took that for a denial, and repair recorded a hole.
A closer did the same, so an open log could end before those entries, and after a restore they could pass for expired.

**Fix.** Before any of the three gives an entry up, `UnreadableCopies` asks each denying node for the first entry from there on that it holds. That question existed already, and counts a damaged entry as held.
Whoever names the entry, or doesn't say, is waited for, unless an operator has accepted that node's loss since the ledger began. A closer asks only if one of the ledger's disks has been replaced, which uses up the one bad disk that its verdict allows for.

**Another option** was to answer a refused read as if the bookie were silent. But one lasting bad sector at the end of a log would then stop its failover, and the operator could only replace the whole disk.

**Cost.** A read of a lost entry that is in no hole yet takes one more round trip. Lasting damage to a last copy now needs a restart of that node and its own `cleave node accept-loss`. A failover's or a rewrite's status says so; otherwise the status points to repair's log, which does.
A node of a commit before level 6 doesn't know the question, so lost entries wait until it is upgraded.

**What it doesn't cover.** A node whose loss has been accepted since the ledger began isn't asked, even about its new disk. Nor can a disk be waited for whose index was rebuilt while the entry was unreadable, since it no longer lists it.

**Tests.** In `UnreadableCopyTest`, the read and the close both gave the entries up without the fix. The tester's script passes. In a variant whose errors lasted, repair waited and named the command, and went on after it.
