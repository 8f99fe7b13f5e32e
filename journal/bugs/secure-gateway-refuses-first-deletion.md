# A healthy secure gateway refused a token's first deletion

Status: fixed.

**Found by** an independent tester of late requests.

**How it showed.** A librdkafka admin client, alone at a secure gateway, created a topic and deleted it. The deletion failed with `NOT_CONTROLLER` in three runs of three, and a second call succeeded.
A new client with the same token was refused again after 33 s without one. Without security the first deletion succeeded. The documents named only a move of the controller and another client's deletion as reasons for this error.

**Cause.** The controller takes a deletion to be [younger than the connection that it came on](../deleting-topics.md). So the gateway's `Deletions` passes one on only over a spare connection that the controller had answered
before the client connected. A secure gateway shows the nodes its client's token, so it can open that spare only once a client has logged in, which is too late for that client's connection.
`Upstreams` closes a token's connections when they have been unused for 30 s, so a script with a token of its own meets this on every run.

**Fix.** The gateway holds back its answer to a new token's logins until the controller has answered its spare, and dates a client from the answer to its login. A client that has sent anything behind its login is dated from its connection, as before.
So the promise about deletions now needs a secure gateway's client to wait for that answer. A stock client does, since it learns only from it whether it may go on.

**What it costs.** A token's first logins at a gateway wait for one more connection to a node. If the controller doesn't answer, they go on after 3 s, and those connections' first deletion is refused as before.

**Tests.** `FirstDeletionIT` fails without the fix. The tester's script is clean, also for a new client after 33 s and after four moves of the controller.
