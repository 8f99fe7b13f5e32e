# librdkafka was told that a committed transaction was aborted

Status: fixed.

**Found by** independent testing, with `lab/episodes.sh transactions 1 108 rings,hold,split-restart,two-zones,hold` on b5434b01, before transactions were advertised.

**How it showed.** A commit was stored but unanswered when all servers were killed. Its repeat failed in the TLS handshake, so librdkafka asked its application to abort. That succeeded, and yet readers got the transaction.
An application would have done the work again.

**Cause.** [An earlier fix](abort-overtakes-addition.md) accepted any abort of librdkafka's when nothing was open. It assumed that this client never aborts what it may have committed, which is false after local errors such as that one.

**Fix.** Such an abort is accepted only if its own connection has carried an addition since its last EndTxn, which shows that it is about a new transaction. Any other gets Kafka's `INVALID_TXN_STATE`.
The price is that a hasty abort stops librdkafka, as on Kafka, if its addition was refused by a coordinator that has just moved. The new coordinator gets the same bytes in both cases.

**Test.** `LateTransactionScript` aborts after a commit over the same connection, an older one and a new one, and compares nodes and a gateway with Kafka.
