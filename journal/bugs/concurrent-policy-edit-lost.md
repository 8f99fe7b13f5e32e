# A confirmed edit of `cleanup.policy` was dropped beside another

Status: fixed.

**Found by** independent testing.

**How it showed.** One client appended `compact` while another subtracted `delete`. Both were confirmed, and the policy was one that neither order gives.

**Cause.** An edit skipped a setting that had a later ticket, though that later edit may have changed only one of the policy's words. A `SET` beside an `APPEND` was lost in the same way.

**Fix.** If an edit would be skipped and the policy isn't as it asks, the owner changes nothing and answers with a new ticket. The node checks that its client still waits, and sends the edit again.
It never does so for an edit that may have been made already, which times out instead. A ticket for each word would have spared that round trip, but needs a new format.

**Cost.** An edit of the policy can time out if it is still being copied, or its answer was lost, when another client changes the policy again.

**Tests.** `ConcurrentPolicyEditsTest` races every pair of edits from every policy. `TopicDirectoryTest` checks that an edit in doubt takes no second ticket.
