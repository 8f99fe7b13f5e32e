# Under a size limit, a longer retention deleted a long-lived topic's records unasked

Status: fixed.

**Found by** independent testing.

**How it showed.** The cluster's retention was raised to a topic's own 30 days. Nothing was asked, and the size limit then took all 100 of its records.

**Cause.** The limit spares only topics whose retention is longer than the cluster's, but every longer age counted as keeping more.

**Fix.** With a size limit and the gate, a longer age needs confirming, and its forecast says which topics lose their protection.

**Cost.** It asks even if no topic lies between the two ages.

**Not chosen.** Asking the owners would be exact only until the next topic is created. Sparing every topic that has a `retention.ms` would switch the limit off for most of them.

**Test.** `RetentionOrdersTest` and `KeptForecastTest`.
