# Setting a reclaim age gave every stored record a whole new retention

Status: fixed.

**Found by** independent testing.

**How it showed.** Under a retention of 64 s, a record was served for 120 s.

**Cause.** A topic that became kept began to count its records' ages at zero.

**Fix.** `AgesInLogs` takes them from the ledgers' counted ages when the topic is secured.

**Test.** `ErasureSimulationTest.aRecordKeepsItsAge…`. It also showed that moves put the counting out of step, which exceeded the bound in 5 of 100 seeds. The last step is now cut short.

**Cost.** Securing a topic walks its index up to twelve more times.
