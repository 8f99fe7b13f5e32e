# The dry run of a shorter age announced too few bytes

Status: fixed.

**Found by** an independent tester of the core.

**How it showed.** After a bulk load and then many small appends, the dry run announced 46 MiB, and 603 MiB went. Only records of the age that was asked for were deleted.

**Cause.** It multiplied the old ledgers' share of the entries by the bytes on the disks. But one entry can be some 200 times as large as another, and no chain says how many bytes a ledger has.

**Fix.** It gives the share of the entries as such, and says that this can be nearly all of the bytes.

**What it costs.** There is no estimate in bytes any more.

**Test.** `SizeDryRunTest.aShorterAgeDoesNotTakeAShareOfTheEntriesForThatShareOfTheBytes` fails without the fix.

**What was run.** The tester's script, once. The dry run said that nearly all of 656 MiB could go, and 603 MiB went.
