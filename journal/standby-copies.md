# Closing a log without a disk that was down anyway

## The problem

While one of three machines or zones is down, every ledger still names it, so that two acknowledgements never come from one place. A closer had to allow for that disk having acknowledged entries.
A restarted bookie [can't say that it never had one](distrusting-bookies.md), so one restart left partitions unserved until the lost zone returned. After the loss of two zones, the audit found that one restarted zone was no help either.

## Options

| option | verdict |
| --- | --- |
| Leave the evicted node out of the ledger. | Restarts are then survived. But if one of the two fails and the evicted node returns, the closer has nowhere to put a second copy of the last entries. Not built. |
| Record a clean stop's last entries in the store. | It helps no kill. With the last option, it would help only in the second between a failure and its eviction. Not built. |
| Work out from the table that the node was down throughout. | An evicted node's bookie may still run, and the writer counted it. Unsafe. |
| **Name it as a standby, whose word the writer never counts.** | Chosen. |

## Why it is safe

The mark is in the chain before the ledger has an entry. Every durable entry is then on both other disks. So one of them that is fenced, has kept running and lacks an entry rules it out.
So do both if they have restarted, since only one disk may be bad. An entry that any of the three has is kept, and written back to any two.

- A fence at one bookie can now end a ledger, so the writer's proof that its log is open must not count the standby either.
- To forget the mark only makes a closer ask for more. It is forgotten for a ledger of an earlier epoch, and for one that is written off, since the standby may then have the last copy.
- An evicted node whose bookie still stores entries after 2 s counts again, at the price of one more ledger. Otherwise a node that only the coordinator can't hear would cost every log its spare. That wait doubles at each relapse.

A ledger that begins while two of its nodes are evicted [has two standbys](bugs/second-zone-forgets-standby.md).

## What can't be had

A store with members in the same three zones needs the returning zone's. Say that zone C is lost, then zone A, and that C returns with a restarted member. Zone B sees the same in two histories:

1. A has failed, and C has its true disks.
2. B was cut off. C came back beside A, and the two evicted B's nodes and acknowledged records for hours. Then A was cut off, and C restarted from snapshots.

The second has one machine's or zone's old disks, which Cleave promises to survive, and its records still lie in A. Going on with B and C would lose them and give their offsets out again.
The same holds with A and C exchanged, and a record of a clean stop doesn't help, since the snapshot has it too. So a restarted member waits for the other zone or for an operator.
Either zone is enough if its member was only frozen or cut off, or if the store has its quorum elsewhere.

## What it costs

Each log that has to name an evicted node begins one more ledger at the eviction. It needs format level 6.

## Checks

`ZoneSimulationTest.restartsNeedNoThirdZone…` restarts machines with a zone down, loses a second zone, and brings either back. The log's other simulations make standbys whenever a small cluster evicts a node.
`SecondRestartIT` restarts a real node with a machine down. The audit's `two-zones` kills its first zone's nodes and coordinator again, and pauses only its store member.
