# Streams and Connect shut down if they started while a topic had no owner

Status: fixed.

**Found by** independent testing.

**How it showed.** A node had no heir for over 10 s while Streams or a Connect worker was starting. Each ended for good with `LeaderNotAvailableException` from CreateTopics.

**Cause.** An admin call that found no owner got `LEADER_NOT_AVAILABLE`, which those frameworks don't retry there.

**Fix.** It gets `REQUEST_TIMED_OUT`, with the same message.

**Tests.** `OwnerlessOrderTest`.

**Cost.** Only the message, and no longer the error's code, says that this attempt changed nothing.
