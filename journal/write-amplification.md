# Write amplification

## The problem

At 30,000 appends a second, each copy cost 3.0 to 3.3 bytes of disk writes for a byte of payload. The entries themselves, with
their index and [padding](torn-writes.md), are 1.55. The rest is the [zeros](bookie-files.md) that are written ahead, so that a
sync needn't also save the file's length. The goal was under 1.8, with no worse latency or CPU for a sync.

**The goal is met only on disks that lengthen a file nearly as quickly as they overwrite it.** On others we keep the zeros until
files expire and are reused, because syncs would take twice as long without them. [The last section](#on-slower-disks) has the final figures.

Writes of up to 56 KiB [have since been given zeros on every disk](append-path.md), because a busy log now waits for each sync.

## What a sync costs

One thread of a C program wrote 28 KiB directly and synced, 600 times a second. The rivals took turns of 64 writes on a
32-core virtual machine with a load average of 8. One run, in µs:

| | ext4 without a journal: median | p99 | CPU | ext4 with one, on a loop device: median | p99 |
| --- | --- | --- | --- | --- | --- |
| zeros ahead, as it was | 161 | 992 | 72 | 493 | 2,832 |
| lengthening the file | 261 | 404 | 114 | **1,137** | 3,851 |
| a sparse file of full length | 222 | 341 | 92 | **1,054** | 4,565 |
| `fallocate` | 208 | 365 | 87 | **1,055** | 3,540 |
| writing over an old file | 167 | 365 | 67 | 524 | 2,237 |
| the same with `O_DSYNC` for the sync | 162 | 292 | 66 | 502 | 3,606 |

For lone writes of 4 KiB the medians were 137 with zeros, 179 when lengthening and 136 over an old file, and with a journal 355,
906 and 340. So a quiet node is already as quick as the disk allows, and `O_DSYNC` gains nothing on this disk, which has no
write-through command. We had hoped for `fallocate`, but the first write to each block still changes the file system's records.

## What we built

**Reusing expired files** is the only rival that is no slower anywhere. A full file that has expired is renamed to a spare, and
later to a new name with a new salt, so none of its old frames can be taken for an entry. It does nothing for a cluster that is
younger than its retention. It brought three smaller decisions:

- Spares take room and hold expired bytes, so they are limited in number and age, and go when the disk is short.
- A reused file that is finished early has its unused end cut off in the background. One that a restart cuts short keeps it
  until it expires, and that start scans it.
- Retention used to finish the current file on a timer. It now leaves alone a bookie that fills its files sooner.

**Lengthening where that is quick** covers the time before anything expires. If writes average 8 KiB or more, each file begins
without zeros, and gets them only once most of its syncs take over 500 µs. By the table, that trades about 0.1 ms of median
latency and 40 µs of CPU for a better p99, and leaves slower disks as they were. Small writes always get zeros.

## In a cluster

Three nodes on one disk, 20,000 uneven topics, 390 bytes a record, 30,000 appends a second. Bytes are the processes' own counts.
The machine's load average was 30 to 60 throughout, so these runs say nothing about latency.

| | bytes written for a payload byte, on each copy |
| --- | --- |
| zeros ahead | 3.0, 3.3, 3.3, 3.2 |
| always lengthening (a throwaway build) | **1.65** |
| lengthening until 16 more syncs have been slow than quick | 3.0, 3.0, 3.0 |
| the same, but a quick disk is forgiven a slow second | 2.0 in the first 10 s, then 2.75 |
| reusing files, with a journal and a retention of 140 s (shipped) | 3.1 to 3.4 until files expire; then 2.4 in one run, and 1.9 to 2.2 in another |

Our first rule was wrong: at a thousand syncs a second, 16 slow ones are a spell of 20 ms, and one such spell cost a file its
other 14 s. The second still fell back often, with the median sync near its limit under that load. We expect about 1.65 from it
on an idle machine with this disk, but haven't run that.

We expected about 1.6 from reuse too, and haven't found where the rest goes. The sync threads' CPU ranged from 0.2 to 0.6
cores across these runs. In both runs with reuse it was higher after expiry began, against the C program's figures. Both need
measuring again on an idle machine.

## On slower disks

An idle 32-core machine of another kind gave **3.08**, against 3.20 for the old code (`extra/write-cost.yaml`, one run each). Its
syncs presumably take over 500 µs either way, so the rule chose zeros for every file. A fixed limit can't tell a slow disk from a
disk that is slow to lengthen.

Our first answer, in `13e9f8b`, was to write zeros only on a quiet bookie. It gave 1.48. But [an earlier trial](bookie-files.md)
had found that much the same rule doubles a hot split's median wait on ext4 with a journal, which most machines have, so we took it back.

Now each file times 32 of its larger writes over zeros first. It gets further zeros only if most syncs that lengthen it take
over 500 µs and also over twice that median. Our tables have ratios of 1.4 and 1.6 without a journal, and 2.3 and 4.1 with one.
On the overloaded machine, where the fixed limit had given 2.75, two runs gave **1.54 and 1.55**, and the old code 2.99. Part of that
gain is from [rarer checkpoints](half-a-million-a-second.md). An idle machine then gave **1.56**, with a p50 of 4.2 ms and a p99 of 8.0, against the
old code's 3.9 and 8.3 on another host. The sync threads took 0.65 cores instead of 0.51, so the bytes aren't saved for free.

We haven't run the new rule on a file system with a journal. There we
expect about 3 until files are reused.
