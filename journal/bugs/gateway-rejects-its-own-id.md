# A gateway rejected the id that it had shown a client

Status: fixed.

**Found by** independent testing of [the fix for stranded clients](gateway-tier-strands-clients.md), which had brought it.

**How it showed.** franz-go wrote and read nothing through a gateway. Every connection to its broker got `REBOOTSTRAP_REQUIRED`.

**Cause.** Software that Cleave doesn't know is shown an id of the gateway's own, and names that in a greeting of version 5. The gateway still compared it with the id that all gateways share.

**Fix.** It answers to both.

**Test.** `TierTest.aGreetingMayNameTheIdThatItsClientWasShown`.
