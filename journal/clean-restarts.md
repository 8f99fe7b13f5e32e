# A clean restart while a zone is down

On three machines, one dead zone and one clean restart stopped all writes until that zone was back. The logs [no longer waited](standby-copies.md), but the store did:
a restarted member can't prove that its disk has all that it acknowledged, and the survivor can't know what it committed with the third.

## Options

| option | verdict |
| --- | --- |
| A mark of the clean stop on the member's own disk | Unsafe. A snapshot of a stopped member has the mark too. |
| The survivor takes the leaver's whole tree | Not needed. It only has to know how far the leaver came. Whoever leads next must be that far. |
| The survivor keeps that on its disk | Unsafe. Its disk may go back to a time when the note was still true. |
| Every stopping member tells all others | Unsafe. Its next process could go on with one of them, and one from a snapshot with the other. |
| Every stopping member tells one other, also in a healthy store | Safe, and not built. It would help in half of the cases in which a zone dies during the restart. |
| **A member that is needed for the majority tells exactly the rest of that majority, which keeps it in memory** | Chosen, as `Bequests`. |

## Why it is safe

The earlier argument was that the survivor can't tell whether the member has run beside the third one since. It can. A starting member needs a conclusive poll, which among three includes the survivor, and it votes
only once all who answered have recorded it as its id's successor. Among five, a conclusive poll has three of the four others, and so one of the two keepers.

1. The member stops for good, and only then reads its epoch, its last logged transaction and its promise. That bounds all that its process ever acknowledged.
2. A keeper that has caught up takes that only from the id's present process. It gives it to the first successor that it records, and drops it at the second.
3. The successor counts it as the answer of a member that has kept running. With all keepers, which have kept running too, that is a majority of honest answers. The rule for accepting a leader is the old one.
4. The successor stops using it when it begins to synchronize with anybody, since it acknowledges from then on.

So the successor's own disk plays no part, and may be old or empty. No clock is involved. Nothing is stored, so it needs no format level: an older survivor ignores the bequest, and the member waits as before.

**What it relies on.** `accept-loss` lets a member go on without the survivor. It is for members that are gone for good. If the survivor was only cut off, and kept running, and the member later starts
from a snapshot of before that consent while the third is away, those two now go on without the newer commits. Before, they waited.

**What still waits.** A kill. A restart of the survivor before the member is back. A successor that dies before it has caught up. An old disk, if the survivor is behind the bequest.

## Checks

`StartupPollTest` tries every fate of three and of five members against a bequest, with any number of bad disks. `CleanRestartTest` has real members: each of a bare majority in turn, an old and an empty disk, a second process, and a restarted survivor.
`SecondRestartIT` kills one of three machines with all roles, and restarts the other two in turn under checked load.

The case that independent testing had found, with three servers in three zones, now takes writes after the clean restart.
