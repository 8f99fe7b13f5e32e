# Bounding what a request or an item adds to the log

## The problem

Independent testing ended nodes in six ways without any fault. Four made an entry of over 4 MiB, as [a large group](bugs/big-group-kills-every-node.md) did, because one piece of code estimated a size and another wrote the bytes.
Two [piled up gigabytes](bugs/idle-deletions-kill-node.md) in front of the disks, because 12 bytes of a request could write 240 KB and only appends waited.

The options that lost were argued, and not built.

## An item's size

| option | verdict |
| --- | --- |
| Count the most that records of changes can take when a member is admitted. | It lowers the documented limits by up to 40%, and a wrecked cluster still couldn't start. |
| Divide an item among entries. | It is the most general. But it needs a format level, and a wrecked cluster has no live nodes with which to raise one. |
| Drop the records, and mark the range as unrecorded. | One group would have every client of the heir refused once. |
| **Measure the written bytes, and abridge the records if they don't fit.** | Chosen. Records were already allowed to lose details, which can only cause a refusal. |

The sums: members and offsets take 3 MiB at most, the phase 100 KB with the longest id, and abridged records 445 KB. That is 3.53 MiB of the 3.67 that a body may have.
A run of other items before it takes 256 KiB, and 64 KiB stay free for the small records that follow.

## Waiting for the log

| option | verdict |
| --- | --- |
| Stop reading sockets, as for large appends. | Orders from peers pass it by, and one admitted step could still write 60 MB. The simulator wouldn't run it. |
| A queue for changes that appends may pass. | It is fairer. But a deletion to the end could then take records that were appended after its client had given up. |
| **One queue in `core`, asked before each item.** | Chosen. It begins at 16 MiB, far above the 512 KiB at which large appends wait, so plain load doesn't meet it. |

## Writing less

A queue that all share is tolerable only if small requests write little. So from level 5 on a note takes about 60 bytes, and a real change leaves out the producers if the topic has 32 or more.
One record for all kinds of change was preferred to one for each, since a field that is added later is then stored without further work.

At first every write of such a topic left its producers out, unless the caller said otherwise. Any new code that changed a producer would then have lost that at a failover, and only in crowded topics. So a caller has to ask for it.
