# A size limit deleted young records because reused spare files counted as full

Status: fixed.

An independent tester of the storage found it. With no fault, a limit of 512 MiB deleted all of 240 tiny records that were seconds old.

**The cause.** A reused spare file is 256 MiB long from its first entry on, and the limit went by the lengths of files. The false growth also ended a
file four times a second, so that each next write took another spare.

**The fix.** `SizePlan` counts the entries that the index has in each file (`FileContents`). The monitor counts the bytes written to the files of the
running process. A dry run now counts the cut to 95% of the limit, and the other copies of what goes (`SizeForecast`).

**The cost.** Under a size limit, the first pass after a start goes through the whole index once. A reused file from an earlier run still counts at
its length in `cleave node list` and in a dry run, which therefore may predict too much.

**The tests.** `SizeLimitTest.aFileThatIsLonger…`, `RecyclingTest.aReusedFileCounts…`, and the log simulator's `SizeRule` with the fault
`UNFILLED_SPARE`. The tester's script passes on real processes, with and without its control.
