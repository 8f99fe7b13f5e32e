# The follower of a large log began its replay again and again

Status: fixed.

**Found by** timing [standing followers](../serve-before-rewriting.md) with half a million and a million topics. The usual followers had the same fault.

**How it showed.** A follower read the same 85 to 265 MB from its start every 7 to 20 s, for as long as it followed. An heir was then as slow as one without a head start.

**Cause.** `ReplayCache` drops a replay that nobody has asked for in 3 s. A follower doesn't ask while it reads, and then rests for as long as the read took. So any read of over 3 s was thrown away as it ended.
Simulated logs are read in milliseconds, and earlier timings had logs that were read in under 3 s.

**Fix.** The end of a read counts as asking, and a follower rests for a second at most.

**Test.** `ReplayCacheTest.aFollowersReplayIsKeptAfterAReadThatTookLong`.
