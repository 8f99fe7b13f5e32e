# A restore brought a long-lived topic under the size limit

Status: fixed.

**Found by** independent testing.

**How it showed.** The retention went from 30d to 7d after the backup. The restore brought 30d back, and the size limit took all 200 records of a topic with a retention of 14 days.

**Cause.** The longer age was taken for the safe one. But the limit spares only topics that outlive the cluster's age.

**Fix.** The size limit is lifted in that case. Taking the shorter age was rejected, since a topic's own longer retention may have been lost with the restore. A missing node no longer drops `--reclaim-after` either.

**Cost.** The operator must set the limit again.

**Test.** `LostSettingsTest.aLongerAgeComesBack…`.
