# A batch could be called out of order while the one before it was still being retried

Status: fixed.

**Found by** independent testing, by reading the code for the cause of [librdkafka's fatal "rewound sequence number"](rdkafka-transactions-fail-under-faults.md).

**Cause.** A gap is reported once a batch has met it three times. That count began afresh only after three kinds of refusal of the earlier batch. So if that was three times answered as unknown, pending or without room, its follower was called out of order. This needs no transaction.
librdkafka stops for good if it hears that of a batch which it had taken for possibly stored, as after a timeout.

**Fix.** Any other answer to that producer begins the count afresh. The run that showed the fatal error wasn't repeated, so it isn't proved that this was its cause.

**Cost.** A real gap can be reported two attempts later.

**Test.** `UnknownProducerErrorsTest.aProducerThatKeepsTryingToFillTheGapIsNeverToldOfIt`.
