# One feed stopped all copying to a second site

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** The second site got 0 of 100 records of an unrelated topic, while MirrorMaker kept running.

**Cause.** `feed=true` was described as an ordinary setting, so MirrorMaker made a feed, which refuses producers. The refusal ended its only task.

**Fix.** `feed` and `carrier` are described as read-only, which they are. MirrorMaker leaves such settings out. `cleave mirror check` tells an operator when the copying has stopped.

**Tests.** `SecondSiteIT`, which takes its settings from the page.
