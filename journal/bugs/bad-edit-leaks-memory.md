# Edits behind a malformed one kept their memory, until the node answered nobody

Status: fixed.

**Found by** an independent tester of the bounds on requests.

**How it showed.** Some 1,500 connections each sent a truncated AlterConfigs with sound ones behind it. Without security the node then answered nobody, while the status was healthy. A tenant could do this only to its own token.

**Cause.** Each edit waited for the one before it to end, and one that couldn't be parsed never began. Those behind it were never answered, and only an answer gives a request's memory back.

**Fix.** That second line of waiting is gone. `TopicTurns` already has an edit wait for the answer to the one before, and a hang-up counts as one. A connection's requests about groups
form a similar line, which now also goes on after a failure. No request is known to cause one there.

**Cost.** None.

**Test.** `ChangesInTurnIT.editsBehindAMalformedOneGiveTheirMemoryBack`, which fails without the fix. In the tester's script the node still serves after 6,000 connections.
