# After an accepted loss, a topic vanished although an earlier owner's log had it

Status: fixed.

**Found by** `LossSimulationTest.restoresLossesAndFaultsTakeNoneFromPacks`, in 1 of 100 seeds.

**How it showed.** Two owners in a row had lost the entries in which they staged a partition. Its topic was gone, though the log of the owner before them was whole.

**Cause.** An earlier holder's items count only if no log shows a later adoption. The first of the two lived, and its next checkpoint repeated the adoption whose topics were lost.

**Fix.** An adoption that lies in or after its log's lost entries, and that a replay doesn't find whole, no longer rules earlier holders out.

**Test.** Only that simulation. The seed passed with the fix, and later changes have given it another history.
