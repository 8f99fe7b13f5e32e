# Deleted records reached clients

**Found by** independent testing of dd0c27e, which read a sentence of the manual as a leak: "a batch is always sent whole".

**What happened.** If DeleteRecords put a topic's start inside a batch, a reader at the start was sent all of that batch. Clients skip records before the offset that they asked for, but anybody who looked at the response could read them.

**The fix.** `RecordReader` cuts them out of that one batch, with the filter that compaction uses, so the others keep their offsets and codec. A response that was read ahead before the deletion is no longer used after it.
Only a read that begins in that batch pays for this. `RecordReaderTest` checks it with each codec.
