# A bookie's files

## The problem

BookKeeper syncs each entry to a journal, copies it to a cache, and later writes it again to an entry log. That is four
threads and twice the bytes. At 200,000 appends a second, one disk took over 700 MB/s and waits were long.

Unless it says otherwise, this page's figures are from nine nodes and the load on 16 cores of a 32-core virtual machine, whose
other cores were busy with builds and tests. They share one ext4 disk **without a journal of its own**, which matters below.
Every run kept every promise. [higher-rates.md](higher-rates.md) has the alternated comparison.

## What there was to gain

A throwaway build kept the entry logs in memory. At 150,000 appends a second, one run of each:

| | disk, MB/s | p50, ms | p99, ms | server cores |
| --- | --- | --- | --- | --- |
| as it was | 570 | 6.8 | 27 | 8.0 |
| second write in memory | 304 | 4.2 | 16 | 7.3 |

## The design

BookKeeper still serves the port, and its client still carries entries. Behind its `Bookie` interface is `log/disk`.

- One thread writes what has arrived to the current file, syncs it, indexes it and answers. That file is the one that is read.
  It is written [past the page cache](page-cache.md), which it wasn't yet for the figures below.
- Each entry is a frame with a checksum and the file's random salt. A scan steps over a torn or damaged frame to the next
  salt, so damage costs one entry. A torn second copy of an entry can't hide the first.
- The index is RocksDB without its log, and holds only synced entries. Every 64 MB it notes how far it has got, and a start
  scans from there. A damaged index is made again from the files, where it used to cost the bookie everything.
- An entry can't be read until it is synced. So a fence waits for what was queued before it, or a closer could miss an entry
  that is about to be acknowledged.
- Fences are only in memory, since [a restart fences everything older](distrusting-bookies.md).
- A failed write or sync stops the bookie for good. Files are [deleted in steps](retention.md), as before.

We weighed an index file beside each entry file instead, on paper. A week would leave ten thousand to open at each start.

## Writing once is not always cheaper

A write that lengthens a file must also sync the file system's own records. The old journal avoided that by reusing its
files. Nine threads of a C program, each writing 45 KB and syncing; the median in µs, one run each:

| | overwriting | lengthening | overwriting, and a second copy every 2 MB |
| --- | --- | --- | --- |
| the disk, 770 writes a second each | 411 | 587 | 499 |
| ext4 with a journal, on a loop device, 250 a second each | 655 | **2,674** | 867 |

We ran only the first row before building, and so guessed wrong. The first version lengthened the file with zeros only for
writes under 32 KB. That was as good as the old code on our disk, and twice as slow on the kind that most machines have.
A shortened hot-split on the loop device, one run each:

| | p50, ms | p99, ms | server cores |
| --- | --- | --- | --- |
| BookKeeper's storage | 4.2 | 8.8 | 5.9 |
| zeros ahead of writes under 32 KB | **8.6** | **16.8** | 5.1 |
| 1 MB of zeros ahead of writes under 128 KB | 4.0 | 10.0 | 5.1 |
| **room for 32 writes, under 128 KB** | 3.9 | 10.6 | 5.0 |

So at ordinary rates such a disk still gets every block twice, first as zeros. Writes pass 128 KB only when entries queue
behind the disk, and that is when the zeros stop. With a journalling file system the p99 seems to be 1 to 2 ms worse than it
was, presumably from the one sync in 32 that lengthens the file. Writing over expired files needs no zeros, and [came later](write-amplification.md).

## How it was checked

- `EntryStoreTest` tears writes by sectors, damages each byte of a header, plants frames of other files, and takes the index
  away or rolls it back. `DistrustingBookieTest` holds the disk while a fence arrives.
- Twenty power losses, by hand. A writer on a loop device was killed, and the device's image copied without the file system's
  cached pages. Each time the copy gave back every acknowledged entry, 14,477 in the end, and a file that hadn't been synced
  came back empty.
- In memory, and with a cold JVM: an empty store opens in 0.3 s, one with 60 MB to scan in 0.5 s, and one with 10 million
  entries in 1.0 s, whose index is 112 MB. Making the index of 2 GB again took 1.2 s.

## Limits

- A start that must make the index again reads every file first, which on a large disk takes an hour or more. Starting that
  node with an empty disk instead leaves the work to repair. [The runbook](../docs/operating/runbook-disks.md#a-damaged-index) has both.
- An index over 256 MB isn't checked at a start. Damage that a read finds in it is answered with "unknown" until the next one.
