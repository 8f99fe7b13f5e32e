# Reading a quiet topic without its neighbours

## The problem

For 10 s one topic gets 150 records of 500 bytes a second, and another on the same node 25 MB/s. The first reader of the small topic then made the servers read its neighbour too, because an entry of 8 KiB or more had to be read whole once to be checked.

## Options

| option | verdict |
| --- | --- |
| Check a lone batch by Kafka's own checksum. | It covers neither the offset nor the topic's hash, and nodes of the index have none. |
| Put checksums of blocks into the entry or its frame. | It needs a format level, and a second read for each entry. |
| **Put them into the entry's value in the bookie's index.** | Chosen. The look-up that finds the entry brings them along, a rebuilt index makes them again, and earlier builds ignore the longer value. They take a thousandth of the entries' size. |

They are made only if the entry has its writer's checksum, in the same pass that checks that, so nothing is served that a whole read would have refused. Blocks are counted in the file and not in the payload, or each would straddle two pages.

Two thresholds changed with it. An entry is read whole if a sixteenth of it is wanted, where it was a thirty-second. And it is brought into the page cache at the third visit that wants a new block, where it was the second visit of any kind.

## Results

One run of each, on a busy machine. The small topic holds 0.86 MB.

| the first reader | commit dd0c27e: MB from the device | now |
| --- | ---: | ---: |
| directly, before a split | 101 | 5 |
| through a gateway, after one | 117 | 7 |

That is 6 to 8 bytes for each byte served, where it was 118 to 136. A second reader now reads 3 to 6 MB from the page cache, where it used to find whole entries in the bookie's own.

## What it costs

The bookie's thread goes over a large entry twice more before it syncs, which takes 1.2 µs for 16 KiB and 10 µs for 256 KiB that are in the processor's cache. Blocks are read one after another and aren't paced, so on a disk with long waits a sparse replay is bound by those. A read no longer notices damage elsewhere in its entry, which is left to the scrub.
