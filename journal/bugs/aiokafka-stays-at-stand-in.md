# After a node's restart, aiokafka never read its partitions again

Status: fixed.

**Found by** independent testing.

**How it showed.** After one node's kill and return, 7 of 8 directly connected consumers read nothing from its partitions, and reported nothing.

**Cause.** The versions of its requests made it pass for Sarama, which is shown an evicted node at a live one's address. aiokafka keeps a connection when its broker's address changes, so it went on asking the wrong node.

**Fix.** A client that greets in version 0, as aiokafka does and Sarama doesn't, is shown no such stand-in. In one run of the same case, all eight then read on.

**Test.** `ClientTest.onlySaramaIsShownEvictedNodesAtAnotherAddress`.
