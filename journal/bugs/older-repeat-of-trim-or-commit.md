# A held deletion of records or commit acts although it was repeated over an older connection

Status: open.

Known issue: If a stock client's deletion of records to the end, or its commit without a member id, is held up in the network, a repeat over an older connection with the same
`client.id` doesn't stop it. It can then hide acknowledged records or set an offset back, directly or through a gateway. Give each client its own `client.id`, repeat a
change from the client that first sent it, and delete records up to an offset.

**Found by** an independent tester of the last fixes.

**How it showed.** With raw requests and no fault but the delay, the held request succeeded in 32 of 32 trials. A topic's start went from 2 to 4, or an offset from 2 to 1. With the older connection held it did so in 0 of 16. No stock client was tried.

**Cause, as read.** For these requests only a younger connection overtakes an older one. [The fix for edits](repeat-over-older-connection.md) doesn't cover them.

**Why it is open.** It was found in the last check of the round, when no time was left to test a fix. None was tried.

**Test.** Two tests of `OlderRepeatsTest` are expected to fail.
