# A paced split was cut over at once

Status: fixed.

**Found by** independent testing of the new hand-over before it was the default, with `lab/episodes.sh family 130 8 ballast,hot,chase,slow-source`.

**How it showed.** Both splits that were paced at 20 topics a second were cut over within 0.25 and 1.6 s. Nothing was lost.

**Cause.** A destination ends its pace for good once it has caught up and has let all its topics through. One that already followed its source's log was caught up before it had counted any.
So was one whose source had only just got the partition, and hadn't rewritten it yet.

**Fix.** The pace goes by the topics that the plan names, if those are more.

**Test.** `ContinuationTest.aFollowerKeepsToThePaceWheneverTheIntentReachesIt`, and the audit's episode `slow-source`.
