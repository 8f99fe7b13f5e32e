# A lost carrier came back as an ordinary topic

Status: fixed.

**Found by** independent testing.

**How it showed.** After an accepted loss a running producer created the name anew, and its acknowledged records reached no member.

**Cause.** Only the topic's own settings said that it was a carrier.

**Fix.** The table notes carriers' names and numbers of partitions. A Metadata request makes a lost one anew as a carrier, and nothing automatic creates a deleted one or a declared feed.

**Test.** `CarrierSimulationTest.noAppendMakesAnOrdinaryTopicOfACarrierThatHasGone`.

**Cost.** It needs format level 5, and a commit for each carrier's creation and deletion. It covers declared families' carriers and 256 others.
