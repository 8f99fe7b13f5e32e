# After the controller had moved, kafka-python's admin client could never delete a topic again

Status: fixed.

**Found by** independent testing.

**How it showed.** After a planned move of the controller, some of kafka-python's admin clients failed in every one of twenty deletions.

**Cause.** The former controller answered `NOT_CONTROLLER` and closed the connection. kafka-python asks for the new controller over that same connection, so its question failed, and its next call went to the former one again.

**Fix.** A node that knows another to be the controller leaves the connection open. That is safe, since the connection stays in doubt if the node ever becomes the controller.

**Test.** `LateDeletionIT.aNodeThatIsNotTheControllerKeepsTheConnectionOpen`.
