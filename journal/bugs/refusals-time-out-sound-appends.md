# A run of refused records made Cleave's client time out the sound appends behind it

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** After 250 records that were too large for their topic, 250 sound ones failed as timed out.

**Cause.** Each final refusal counted as a failure of the node, which after 1.5 s got only one request a second.

**Fix.** A refusal for a batch's size or contents counts as progress, for the node and for the queue.

**Test.** `OversizedRecordTest.aLongRunOfRefusalsIsNoOutage`.

**Cost.** A program that sends nothing but refused records is no longer slowed by its client.
