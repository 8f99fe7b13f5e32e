# Repair

## The problem

A ledger falls short of three copies when it was written on two of three, when a bookie comes back with an old, empty
or damaged disk, or when a node is lost or drained. Nobody should have to notice.

BookKeeper's auditor and replication worker work from its own ledger metadata, which we don't keep (see
[engine.md](engine.md)), and look for bookies that have vanished rather than for disks that went back in time. We use its
recovery writes and checksums, and plan the work ourselves.

## Who repairs

The lease holder could, but all copies would pass through one machine. Instead each node repairs its own logs, past and
present, and a share of those whose node is down. Progress is kept in the chain, so any node can carry on, and two
repairing at once only waste work. Ledgers with the fewest sound copies go first. Only ended ledgers are repaired; a
writer ends one that needs it.

## Knowing what is missing

Since [every start is distrusted](distrusting-bookies.md), every restart puts all of a bookie's copies in doubt.

- *Read everything again.* Sure, but at a gentle 8 MiB/s a terabyte takes a day and a half, after every restart.
- *Ask the bookie for its list of entries.* The storage that we use doesn't implement that call.
- *Ask for the entry that was written last.* Disks roll back in order, so this is one read for each ledger. We chose it.

The chain records, for each copy, how far it was whole and as of which table version. The last entry proves nothing once
repair has filled a hole before it, so repair ends each stretch by writing a **receipt**, an empty entry with a special
id, and that becomes the one to ask for. A bookie refuses a receipt if it has restarted since the stretch began.
Otherwise one that lost its disk in mid-stretch would get a receipt for entries that it no longer has.

This doesn't find damage in the middle of a file. A reader that meets some tells the chain, and repair then goes through
that whole copy. Damage that nobody reads stays unnoticed: there is no background scrub yet.

## Moving copies

After `repair.delay` (60 s) of being down or refusing, and at once if it is draining, a node's copies are made again on a
machine that has none. The delay spares a rolling restart from moving data. The old copy stays listed until three others are sound. Its
bytes stay on that disk until the ledger [expires](retention.md).

A node copies at most `repair.rate` (8 MiB/s). That figure is a cautious guess, a quarter of a hot node's writes, and was
not tuned. `cleave status` says how many ledgers are short, which nodes they wait for, and how many a draining node still
holds.

## What failed

The test for damaged files failed at first, with repair reporting success. The bookie's read cache still held the bad
entry, and went on serving it. The cache is now off.
