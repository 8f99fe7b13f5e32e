# The copying to a second site skipped records after a restore

Status: fixed.

**Found by** independent testing of `cleave mirror copy`, before it was released.

**How it showed.** After a restore at either site, the second lacked 40 records that the first had, and `cleave mirror check` passed.

**Cause.** A note named an offset and both topics' ids. A restore keeps the ids, and gives offsets out again. The command noticed that only while the source still ended before the note.

**Fix.** A note also has a digest of the last record that was copied, and where its copy ends. It counts only while the source has that record there and the copy is that long. Otherwise the partition is copied from its start.
The check reads notes by the same rule. Independent testing then had an accepted loss take 100 of 400 records from the middle of a copy, which kept its length. So a note also names the second site's last loss, and counts only until the next.

MirrorMaker's own notes have only an offset, and Cleave can't add to them. The pages on a second site, on restores and on lost disks lacked the step that follows from this, which is to delete those notes. They now have it.
So that the check doesn't pass without it, a node shows a number that changes with every restore or accepted loss, and `LossWatch` remembers both sites' numbers for as long as the topic of those notes exists.
A loss before the first check, or one that takes that memory too, isn't noticed. Comparing all records would notice it, and would make each check as dear as copying everything.

**Cost.** After any loss at the second site, all that the command has copied arrives there again. Each run reads one old record of every partition. A compacted partition is copied again whenever compaction has taken that record between two runs. The check asks for a new copy even if an accepted loss has taken no record.

**Tests.** `MirrorCommandsIT.progressDoesNotCountOnce…` and `mirrorMakersNotesAreNotTrusted…` edit the notes. The tester's two scripts, with real restores, no longer show it at either site.
