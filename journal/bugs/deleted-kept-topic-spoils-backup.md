# Deleting the last kept topic spoiled the newest backup

Status: fixed.

**Found by** independent testing, as a lead that was then played.

**How it showed.** The only compacted topic was deleted after a backup. 27 rounds were released, and the restored cluster served nothing until its ledgers were given up.

**Cause.** A round waited for a backup only if its own sweep met kept records. What matters is whether the backup has any.

**Fix.** `KeptRecordsNote` remembers that there were some, until a round without any has waited for a backup. From level 6 on the note is in the table.

**Test.** `RoundsTest.aBackupFromBeforeTheLastKeptTopicWasDeleted…`.

**Cost.** After the last kept topic's deletion, expiry needs one more backup. The note takes one commit.

Below level 6, a change of the lease holder loses the note. Putting it into the backup's mark needs no level, but the command that writes the mark can't know what owners keep, and the gate alone would hold expiry in every restored cluster.
