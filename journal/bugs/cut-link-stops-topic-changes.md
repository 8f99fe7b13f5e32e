# One cut link stopped changes to topics that neither end owned

Status: fixed.

**Found by** independent testing.

**How it showed.** The link between the controller and one other node was cut, which evicts nobody. Creations and deletions of a third node's topics then failed, directly and through a gateway, for as long as the cut lasted.

**Cause.** A change to a topic waited until every live node had heard of it.

**Fix.** [Only the topic's owner is told](../ordering-at-the-owner.md).

**Test.** `ChangesInTurnIT.aSilentNodeHoldsUpNoChangeToAnothersTopics`.
