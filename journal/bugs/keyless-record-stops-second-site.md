# An old record without a key stopped the copying to a second site

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A topic with one keyless record was made compacted. Its copy refused that record, which ended MirrorMaker's one task for all topics.

**Cause.** A compacted topic keeps its older keyless records, and refused new ones from everybody.

**Fix.** It takes them from MirrorMaker, directly or through a gateway. Dropping them in a pass, as Kafka does, would delete acknowledged records that the manual promises to keep.

**Tests.** `SecondSiteIT`.
