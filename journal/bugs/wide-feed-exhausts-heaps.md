# A wide feed on well-compressed members ran nodes out of memory

Status: fixed.

**Found by** independent testing.

**How it showed.** With 1,024 partitions, one node after another ended.

**Cause.** Offers were counted by their members' compressed size, and then inflated.

**Fix.** A draft counts as 2 MiB from when it is begun until it is built.

**Test.** `FeedScenariosTest.aWideFeedHasOnlyAFewOffersBuiltAtOnce`.

**Cost.** A node reads for at most 16 offers at once. The effect on a wide feed's speed wasn't measured.
