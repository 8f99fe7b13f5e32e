# A confirmed edit of `cleanup.policy` is dropped beside another

Status: open.

**Found by** independent testing.

**How it showed.** One client appended `compact` while another subtracted `delete`. Both were confirmed, and the policy was one that neither order gives.

**Cause.** An edit skips a setting that has a later ticket, though these two change only a part of its value.

**Fix.** None has been tried. Each of the policy's two words needs a ticket of its own.

**Test.** `ConcurrentPolicyEditsTest` is marked as expected to fail.
