# Packs in an object store

## The problem

[Packs](packing.md) bring history down to about four bytes on disk for each byte of payload, since it still has three copies. An object store keeps one. The targets were 1.5 bytes for each byte of payload, and a few requests for replaying a small topic.
[The manual's page](../docs/internals/packs.md#in-an-object-store) says what was built.

## The client

| library | size | verdict |
| --- | ---: | --- |
| The AWS SDK or MinIO's client | several MB each, from memory; neither was fetched | The release had 1 MB to spare. The first also looks for keys and a region at a metadata address unless it is told not to. |
| Signing requests ourselves | none | It is code that others keep well. |
| **aws-lightweight-client-java** | 88 KB, without dependencies | Chosen. It sends through the JDK's HTTP client here, which can limit a whole request and follows no redirect. |

It takes keys only from a file, so a machine's role needs something that refreshes that file. It has been run against SeaweedFS 4.18 and nothing else.

## Choices

| question | options | chosen |
| --- | --- | --- |
| One object for a ledger, or several? | A ledger can have many GB, which would need multipart uploads and their cleaning up. | Parts of 8 MiB and an index, each a plain request. The index is written last, and so says that the upload is whole. |
| How are keys kept from being reused? | A random id for each try, or keys that determine their bytes. | The second. An entry's bytes never change, and the key has the ledger and its range. A late write is then harmless, and a restored chain can find an upload that it never heard of. |
| How is a record found? | A table of every record, or a guess at its length. | The index has a row for each entry, and the archive knows about how long each block is. A wrong guess costs a second request. |
| When do the copies go? | In a second change of the chain, or by each disk's own decision. | The chain names the upload in place of the copies at once, with the table's version. Each disk then waits for a later backup. |
| What if nodes have different buckets? | A bucket's id in the store, or a look by each disk. | The look. A disk keeps its copy until it has found the index itself, and the status says when it can't. |
| Which tiers? | All, or long ones. | Those of a day, or of 24 times the logs' age. A shorter one only gathers a topic's records, which would be fetched again with a request for each topic. |
| What does a fork do? | Share the objects for good, or copy them. | It copies them, since the original will delete them. |

## Giving up a lost object

| option | verdict |
| --- | --- |
| A consent in the table, on which keepers write off what they find missing. | It would stand, and take objects that went missing later. |
| Begin the owners' checks, as `cleave node accept-loss` does. | Those are set off by a member's loss or a new epoch, and either has other effects. |
| **A command that looks for itself, and puts holes into the chains.** | Chosen. A keeper asks the next round for a ledger with such holes, and rewrites write off lost entries already. So no table or message changed. |

The price is that readers wait for that round, and for a backup if there are any. `ObjectStoreIT` and independent testing have run it, and no simulation has.
A disk that still has a copy of such a ledger isn't asked, since the chain no longer lists it. Independent testing noted that it could be uploaded again from there.

## Wrong guesses

- **That an object may go when its ledger leaves the chain.** The newest backup still lists that ledger, so a restore would find it missing. Disks call that "reclaimed", but a wrong bucket would look the same, and rewrites would then write records off.
  So objects wait for the next backup, and a missing one is always an error.
- **That "every disk lacks it" is enough to give up a restored entry.** A reader's chain may be from before the upload. It now reads the chain afresh first, and then asks the bucket.
- **That a record's checksum covers it.** It left out the kind's code, and a flipped bit there made a block pass for a list in seed 43. A packed block's checksum now differs by its kind.

## Measured

`ObjectStoreIT` reads every record back from SeaweedFS after the disks have dropped their copies, and again after a lost disk and a restore. [The bytes and the requests](packing.md#what-it-keeps) are with those of packs.
