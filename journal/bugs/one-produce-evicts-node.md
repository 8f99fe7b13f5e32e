# One Produce request had a topic's owner evicted

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** A request with 100,000 batches from a new producer, for a topic that had 10,000, froze the node's thread for 3 to 4 s.

**Cause.** Each refused batch searched all of the topic's producers for idle ones.

**Fix.** `CrowdSearches` allows one search a second for each topic. Producers expire by whole minutes. A search that forgot somebody doesn't count. At first it did, so a topic that filled again within that second didn't begin to time its newcomers' silence. `CrowdedTopicIT` failed once on that, and `CrowdSearchesTest` now covers it.

**Cost.** A newcomer to a full topic may find room up to a second later.

**Test.** `TopicLimitTest.aCrowdOfProducersIsNotSearchedAgainForEachRefusedBatch`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
