# A tenant could see when another tenant's topic was written

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** A long poll for a forged topic id, made of the name's hash and the life -1, ended early whenever that topic changed.

**Cause.** `TopicAuthorizer` let such ids through unchecked, so that an append could be told why its topic wasn't created. Fetch and DeleteTopics went the same way.

**Fix.** Only appends may use such an id. Other requests of a limited token get `UNKNOWN_TOPIC_ID` at once.

**Cost.** None.

**Test.** `ScopeLeaksIT.aMadeUpIdDoesNotShowWhenAnotherTenantsTopicIsWritten`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
