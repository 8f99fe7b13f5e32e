# A size limit took more than its dry run's upper figure, or than its figure during a repair

Status: fixed.

Both were found by an independent tester of the core. A topic that had been in two logs lost 3,705 MiB under an upper figure of 2.9 GiB. And while repair was filling a replaced disk, the dry run went by what that disk held so far.

**The cause.** A topic starts after its last deleted batch, so a cut in its present log hides all that it has in earlier ones. [The forecast](dry-run-says-too-little.md) counted only the same log's ledgers, and only the disks as they were.

**The fix.** The earlier upper figure is now given as what the cut logs can lose. No chain says which topics a log holds, so the only true bound is all records, and the dry run says so and why.
While a replaced disk awaits its copies, it gives no figure. The deletion is unchanged.

**The cost.** The upper figure says little. An operator who can't afford it has to keep the limit above the fullest disk.

**The tests.** `SizeForecastTest.theUpperFigureAllows…` and `SizeDryRunTest.aDiskThatRepairHasYetToFill…` fail without the fix.

**What was run.** The tester's two scripts, once each. The same records go as before. The first is now told of up to 5.9 GiB, and the second that nobody can say.
