# When an owner failed, a gateway stored a connection's later batches ahead of an earlier one

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** With a producer that isn't idempotent, up to 137 of about 85,000 records were out of order after six failovers.

**Cause.** The batch in doubt went back to its producer, while those behind it went on to the heir.

**Fix.** `PlainOrder` then passes on no more of that connection's batches, and closes it once those that have come are answered.

**Tests.** `PlainOrderTest`.

**Cost.** The producer must connect again. One that doesn't retry has its waiting batches fail too.
