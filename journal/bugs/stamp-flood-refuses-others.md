# One token's flood of stamps could have other tenants' deletions refused

Status: fixed.

**Found by** an independent tester of late requests, as a lead from reading. We showed it with a unit test, and not on real processes.

**Cause.** Any token may ask the controller for [a stamp](rdkafka-not-controller.md), and it kept the last 16,384 of all tokens together. A gateway's client whose stamp had been pushed out, and who found no spare connection, got `NOT_CONTROLLER`.

**Fix.** The token that has the most stamps loses one (`IssuedStamps`), and a stamp counts only for the token that it was given to.

**What it costs.** At the limit, each new stamp takes a look at every token that has any. Clients of one token, and all clients of a cluster without security, still share their stamps.

**Tests.** `ControllerTest.aFloodOfStampsCostsOnlyItsOwnTokenAny`.
