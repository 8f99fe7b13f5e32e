# A mirrored carrier wrote old records into the second site's members

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** 30 of 50 members ended with an older record.

**Cause.** MirrorMaker copied `carrier=true`, so the copy delivered its records into members that were being copied too.

**Fix.** The same as for [the feed](feed-stops-second-site.md). The copy is an ordinary topic, so the steps of a failover make the carrier anew. Nothing yet stops a producer that writes to the copy before that step.

**Tests.** `SecondSiteIT`, which takes its settings from the page.
