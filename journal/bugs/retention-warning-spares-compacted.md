# The forecast of a shorter retention said that compacted topics lose nothing

Status: fixed.

**Found by** independent testing.

**How it showed.** A topic with `compact,delete` lost all 100 keys after that sentence had been confirmed.

**Cause.** The sentence overlooked that such a topic follows the cluster's retention.

**Fix.** The forecast names those topics as losing keys, and calls only purely compacted ones safe.

**Test.** `KeptForecastTest`.
