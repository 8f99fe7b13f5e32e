# Compaction kept Sarama's retry from ever being decided

Status: fixed.

Found by independent testing. After one lost answer from a compacted topic, Sarama's sends failed, often for good.

**The cause.** A retry in other batches is compared with the stored batch, and the answer was "unknown" once compaction had thinned that.

**The fix.** What is left of the batch is compared, and a removed record is recognised by its sequence number, as Kafka recognises any. The owner's answers show by halving where the new records begin. Keeping compaction off every producer's last batches was the other option, but it only narrows the window.

**The cost.** A few more round trips within the node for such a retry.

**The test.** `RebatchedRetryTest.aRetryIsSettledThough…`.

**What was run.** The tester's script passes.
