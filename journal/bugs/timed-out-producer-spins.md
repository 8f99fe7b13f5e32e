# Java's producer keeps repeating a batch of a transaction that has timed out

Status: fixed.

**Found by** independent testing on f905b61c2, with `lab/episodes.sh transactions 150 4 ballast,sluggish,heirs,heirs,heirs-restart,faults`. It showed in one run of two.

**How it showed.** A producer of Kafka 4.4 with a short transaction timeout got `UNKNOWN_PRODUCER_ID` over a hundred times for one batch. Its `flush` returned only at its delivery timeout, after four minutes.

**Cause.** The batch was stored, its answer was lost, and the coordinator aborted the transaction. [`ReusedSequences`](aborted-numbers-tear-the-next-transaction.md) refuses a retry whose batch isn't in the open transaction.
That error was chosen for librdkafka. Java takes it for a passing one, since the answer names no start of the log.

**The fix.** In the new protocol each transaction has its own epoch, so such a retry is told that it is fenced.

**Test.** `ParticipantRulesTest.aRetryFromATransactionThatHasTimedOutIsFenced`.
