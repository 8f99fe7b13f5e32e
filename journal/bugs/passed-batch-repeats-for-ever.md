# A former owner passed a batch with a gap on for ever

Status: fixed.

**Found by** `SimulationTest`, with seed 1680.

**Cause.** A passed batch that meets a gap in its producer's sequence is tried once more, after the earlier owners have been asked for what they hold. The lane decided on that second try by the partition's present former owners,
but on the asking by those at the time that the batch came. If the range had been back at the node in between, the first could exist without the second. Nobody was then asked, so the second try never counted as made. Nothing was lost, but the connection got no more answers.

**Fix.** Both go by the time that the batch came.

**Test.** `PassingScenariosTest`.
