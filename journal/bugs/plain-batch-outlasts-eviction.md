# A producer that never retries had its records stored out of order after a cut

Status: partly fixed.

**Found by** independent testing.

**How it showed.** kafka-python 2.0 wrote directly with its defaults. An owner was unplugged for 7 s, rejoined and got its partition back. TCP then delivered the batches from before the cut, which were stored and acknowledged behind 11 s of later records.

**Cause.** A node refuses changes on a connection that is older than its eviction, but took batches without sequence numbers there.

**Fix.** A node that learns of its eviction answers what has arrived, and closes the connections that have carried such batches (`PlainSenders`). The held sends then fail. Refusing them later instead would also fail a healthy producer's new records, once the node owns its partition again.
Java's and librdkafka's connections stay open, since those clients would send the batches again, behind the same records.

**Test.** `PlainSendersTest`.

**Cost.** Such a producer connects again after an eviction.

**What is left** belongs to [the same fault of producers that retry](plain-producers-reorder-in-moves.md). A batch can still be late if it is its connection's first, if its partition moves away and back without an eviction, or if it is Java's or librdkafka's with retries turned off.

**Independent testing of the fix.** The script passed, and eight healthy producers failed about as many sends as before in six faults. kafka-python with `acks=0` lost 15 records in a cut, against 3 without the fix, in one run of each.
