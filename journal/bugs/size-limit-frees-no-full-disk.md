# On full disks a size limit freed nothing

Status: fixed.

An independent tester of the storage found it. Appends were still refused 150 s after a limit of 600 MiB was set on disks that held 900 MiB.

**The cause.** Ledgers went only whole, and every ledger that reached into the newest files was kept. Before a limit is set, one ledger holds up to 4
GiB.

**The fix.** `Chain.dropBelow` drops the front of an ended ledger, and each bookie then forgets those entries and deletes the files that have no
others. A full disk goes on to the end of its oldest file, however large that is.

**The cost.** A full disk may lose up to 256 MiB more than the limit needs, and the dry run says so.

**The tests.** `SizeLimitTest.aLedgerThatIsLarger…` and `ChainTest.theFrontOfALedger…`. The tester's script passes on real processes, with and without
its control.
