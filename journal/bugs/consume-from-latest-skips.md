# `cleave topic consume --group G --from latest` skipped records between its runs

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** The second run didn't print what a partition had got since the first, if the first had printed nothing from it.

**Cause.** Only printed records were committed, so such a partition began at its end again.

**Fix.** The command commits where it starts, unless that is the earliest offset.

**Tests.** `TopicCommandsIT.aGroupThatBeganAtTheEndGetsAllThatCameSince`.
