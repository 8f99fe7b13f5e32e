# A gateway that was cut off from the nodes kept its clients

Status: fixed.

**Found by** independent testing.

**How it showed.** Java's and kafkajs's producers also listed a healthy gateway, but stood still for over five minutes, and 21,445 sends failed.

**Cause.** The gateway went on taking connections and answering greetings.

**Fix.** After 25 s in which no node that it knows has accepted a connection, it closes its clients' connections and its port, until one does (`Isolation`). In one run, those clients then went on after 26 to 28 s, and no send failed.

**Cost.** It can't tell a cut from an outage of the whole cluster, so a long one now refuses its clients as it does direct ones. It opens one more connection a second.

**Test.** `IsolationTest`.
