# Under a reclaim age, a topic's first `retention.ms` deleted its older records at once

Status: fixed.

**Found by** independent testing.

**How it showed.** Records of 35 s had gone 10 s after their topic first got a retention of 30 s. The manual keeps them for that long from then on.

**Cause.** Under a reclaim age every topic counts its records' ages for the cluster's retention, and its own retention took those ages over.

**Fix.** A topic forgets them when it first gets a retention of its own.

**Test.** `RetentionChangeTest.aTopicsFirstRetention…`.
