# A member refused every new carrier after 4,096 streams

Status: fixed.

**Found by** independent testing.

**How it showed.** The fifth life of a carrier of 1,024 partitions couldn't write to it.

**Cause.** Marks were never forgotten.

**Fix.** A stream's upper half names its partition. At the limit a member keeps the last two of each, and if that makes no room the error is a final one.

**Test.** `CarrierMarksTest`.

**Cost.** Marks that earlier builds made are still never forgotten.
