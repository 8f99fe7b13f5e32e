# A coordinator with a new disk seeded a second ring in a wiped store

Status: fixed.

Found by the project's own reasoning, and listed as a known limit. With `cluster.peers` empty, which is the default, a script on real processes showed
it.

**The cause.** Seeding asked every listed peer whether it held data, and an empty list agreed at once.

**The fix.** If the list names no other process, a coordinator seeds only when it was started with `--found`.

**The cost.** A new cluster without `cluster.peers` needs that flag on a coordinator too.

**The test.** `CoordinatorRoleTest.aNewDiskDoesNotSeedOnItsOwnWord`.

**What was run.** That script seeded a second ring before the fix, and now gets the refusal.
