# A token that had ended went on limiting topics

Status: fixed.

**Found by** independent testing.

**How it showed.** After a token left the file, or security was turned off, 5 of 8 new topics were refused under its quota.

**Cause.** The table keeps such a token, and quotas went by the table alone.

**Fix.** The lease holder grants whatever is asked for under a token that has ended. It doesn't revoke the entry, since that couldn't be undone if its file were only wrong for a moment.

**Test.** `TopicQuotaTest.aQuotaEndsWithItsTokenAndReturnsWithIt` and `KeysTest.aTokenEndsWhenItLeavesTheFileOrSecurityIsOff`.

**Cost and limits.** A node that hasn't heard the lease holder for three seconds still holds itself to the old quota, until it hears one again.
