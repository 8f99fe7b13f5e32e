# Shortening the cluster's retention can override a topic's longer one

Status: fixed.

**Who found it.** Seed 1118 of `KeptSimulationTest`.

**Why it happened.** Until some topic is kept, expiry doesn't wait for owners. An owner whose table had the old retention saw no need to keep a topic with a `retention.ms` between the two, and even confirmed such a setting.
When it heard of the new one it asked for rounds, but ledgers could have gone by then. Raising the format level to 3 had the same gap, since that makes a topic's longer retention count.

**Fix.** The lease holder first [polls the owners](../polling-owners.md), and turns the gate on in the same commit if a topic needs it. `RetentionChangeTest` has the three cases.
