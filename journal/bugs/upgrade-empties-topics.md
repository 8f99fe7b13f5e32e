# The upgrade from 5ad369d emptied every topic that had `retention.bytes=-1`

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** After the documented upgrade, with no fault, 300 of 300 earlier records and 298 of 298 later ones were gone, and the status was healthy.

**Cause.** 5ad369d stored 0 for each setting that had only one possible value. 3aceeb6 gave `retention.bytes` a meaning and read that 0 as a limit.
The frozen folder had a topic with two other settings only, and so did the upgrade's audit.

**Fix.** `SizeLimit` reads a stored or sent 0 as no limit. The stored numbers stay as they are in memory and in messages, and only `TopicSettings.valueOf` translates them, so
an edit that a node of 5ad369d parsed needs no path of its own. A real limit of 0 is stored as -2, and is refused below level 5, since 3aceeb6 would read that as no limit.

**What it cost.** A topic that was really given `retention.bytes=0` under 3aceeb6 now keeps its records until that is set again.

**Giving records back.** A trim only moves the start, and the index still leads to the records until the cluster's retention takes them. `cleave topic undelete` moves the start back,
for topics with the ambiguous 0 only. It then stores the setting anew, which ends the possibility, so a held copy of its request can't undo a later deletion.

**Options that were rejected.**

- Moving the start back unasked. Nothing stored tells a trim by 3aceeb6 from DeleteRecords, so deleted records would return to everybody who upgrades.
- Turning 0 into -1 when it is read. That loses the only mark of the topics that may have been emptied.
- Storing a limit plus one. 3aceeb6's limits are released, and would each have changed by a byte.

**The other fields.** Every setting of both commits is now frozen with its default and its extremes, and only this one differs. The schemas' difference between the two commits only
adds fields and cases, and renumbers none.

**Tests.** `DataFolderIT.everySettingKeepsItsMeaning`, which failed for both commits' folders without the fix, `DataFolderIT.recordsThatAMisreadLimitHidComeBack` and `SizeLimitTest`.
