# Expiry waits for the newest backup

## The problem

A backup leads to where records lay. Rewritten records' old copies went after an hour at most, so restoring the newest backup could lose records of any age.
Independent testing lost 150 of 150 records that way, with a backup that was 53 s old.

## The options

These were reasoned about. Only the last was built.

| option | for | against |
| --- | --- | --- |
| Wait until a disk is full, or the backup is as old as the retention | Disks never fill for a forgotten backup. | Compacted records never expire, so the backup is spoiled without anybody's consent, and most likely when its job has been failing. |
| Have a restore find the new copies | It needs no space. | They lie in ledgers that the backup doesn't know, whose ends and order were in the lost store. |
| Wait in every cluster that has the gate | It is the simplest. | A restore turns the gate on and leaves a mark, so a cluster that never had a kept topic would stop expiring. |
| Wait whenever a round's sweep has met kept records | It needs no format level, and ends [a round after](bugs/deleted-kept-topic-spoils-backup.md) the last kept topic is deleted. | Disks fill if backups stop. |

Full disks refuse appends and lose nothing, and the status names the backup long before. So the last was chosen, with `cleave table forget-backup` as the operator's way out.

A first plan stored in the table whether the gate was only a precaution. That would have protected no cluster until its format level was raised.

## Checkpoints

Reading the code showed a second way to spoil a backup, which needs no kept topic. A restore replays each log from a checkpoint, and that reaches the retention before the records that follow it.
So the mark lists where each replay begins, and `Expirer` keeps the logs from there until the backup is as old as the retention. That delays those ledgers by the checkpoint's age at the backup, and no more. `RetentionTest` shows it.

A size limit [waits in the same way](bugs/size-limit-takes-backups-checkpoint.md), until it comes to entries from after the backup.

## A run on real processes

Three nodes had a retention of 10 s and six kept topics. No round was released in the 30 s after a first backup, six were in the 10 s after it was forgotten, and ten more from then on, while backups began again.
The last was restored after 45 more seconds of writing, with all 420 records from before it.

## The cost

One round is open at a time, and each needs a backup from after its sweep. So an entry goes up to two intervals between backups later than it could.
Backups that come more often than a grain, which is an hour by default, cost nothing while there is room. A round in a cluster with backups takes a third commit.
