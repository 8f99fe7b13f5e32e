# After a restore, disks filled in spite of the size limit

Status: open.

**Found by** independent testing.

**How it showed.** Disks of 400 MiB had a limit of 220 MiB, and a backup was restored after 150 MB more had been written. The disks then filled, nothing was cut, and appends were refused. Both of two runs did that.

**Cause.** The restored store knows none of the ledgers that began after the backup. A disk never deletes what the store doesn't mention, and `SizeLimiter` doesn't count it, so that no record goes in its place.
Such a ledger stays until a later log of its writer has been removed. So without a size limit too, it outlives the retention for as long as that node keeps running.

**The attempt, which was undone.** [The patch](../patches/delete-given-up-ledgers.patch) proves that no chain of this epoch will ever list a ledger: it is of an earlier epoch, its writer is buried, and the store has never known it.
A disk over the limit deleted such ledgers, newest first, before it shortened any chain, and packed the files that they left sparse. Other disks deleted them by age. Its tests passed, and so did the tester's script.

**How it failed.** Independent testing restored an older backup under a size limit, wrote 45 MB, and then restored the newest backup. That lost 2,057 of 2,600 records with a healthy status, where the code without the patch lost none.
Of those, 1,735 were still on disk, and most were from before both backups. Compacted and long-lived topics couldn't be read to their ends.

The deleted ledgers lay in the middle of the newer backup's chains. After a restore, a ledger that no disk has counts as expired (`HoleFinder`), and topics start after it (`ReclaimedFronts`). That is right only while disks delete each log from its front.

**The wrong guess.** The danger was seen beforehand, and judged remote enough for a sentence in the forecast. But restoring the wrong file first is an ordinary mistake, and a full disk loses nothing, so the fix was worse than the bug.

**What is left to try.** A missing ledger should count as expired only if every earlier entry of its log is missing too, and otherwise wait for an operator. Deleting given-up ledgers would then cost no record that a disk still has, though the newer backup would lack what they held.
Counting them without deleting them is no option: that deletes live records for their sake, and every new one if they exceed the limit by themselves.

**Test.** `SizeLimitTest.aDiskThatIsFullOfWhatARestoreGaveUp…` is marked as expected to fail. It also shows that a lower limit makes room. Its disk never gains a free byte, so a fix can't pack a file there, and the attempt ended at 27 entries' worth where the test asks for under 26.
