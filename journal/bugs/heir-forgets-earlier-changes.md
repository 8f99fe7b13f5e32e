# After a move and a failover, a held request could undo a later one

**Found by** the simulation of stock clients, in one of 300 seeds, when the new hand-over had become the default. No released build has it.

**What happened.** A destination pulled a topic, served it, noted one more change, and died before it had rewritten the topic. Its heir replayed the source's log, and then the destination's.
The source had advanced the clock of the topic's record of changes after the pull, which gives an item no new stamp. So the destination's entry was dated before the replayed record's clock.
A replay took that to mean that the record had expired and begun anew, and cleared it. An edit that had been held up, and repeated long since, was then accepted.

**The fix.** A record counts as new only if one of its entries is later than the next, which a record that goes on never has. A clock that is set back makes entries look more recent, and that can only cause a refusal. `ChangeRecordTest` has the case.
