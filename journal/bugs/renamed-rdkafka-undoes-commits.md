# librdkafka under another name had confirmed commits undone by a kill

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** With `client.software.name=karafka`, 32 of 48 were undone.

**Cause.** The guard applied only to names that Cleave knew as librdkafka's, although bindings are told to give their own.

**Fix.** It applies to every name that isn't known to keep its commits in order, and the script then had none of 48 undone. It also compares 4,096 partitions instead of 512, and refuses where it had no room instead of guessing.

**Tests.** `RepeatedCommitsTest`.

**Cost.** Any such client may have a rewind refused in the 5 s after it has reconnected.
