# Promises that had been narrowed, and pages that disagreed

Independent reading compared the documents of 3aceeb6 with those of 5ad369d and with each other. It found 19 promises that had become narrower, and 20 contradictions.
Where a caveat hid a loss, a leak or a wrong answer under default settings, the system had to be mended. Otherwise the pages had to agree. This is what became of each.

## Narrowings

| | what had become narrower | what became of it |
| --- | --- | --- |
| 1 | Losses were moved out of the known issues, as clients' doing or as limits. | They are known issues again, each with what was tried. Held deletions, renumbered batches and two old disks still break the promise. |
| 2 | Nobody may delete or edit topics during an upgrade from 5ad369d. | The cluster now refuses those changes until the old nodes have gone. [A gap stays](bugs/late-changes-during-upgrade.md) for gateways' clients. |
| 3 | A backup over an hour old could lose kept records. | Mended. The cluster [keeps what its newest backup needs](holding-for-backups.md). |
| 4 | A stock ZooKeeper is refused as the store. | It stays. It is a refusal before any harm, and the changelog has the way off it. |
| 5 | Of two lost zones, a restarted one waits for the other. | Mended for the logs, by [standby copies](standby-copies.md). That page shows why a restarted store member must still wait. |
| 6 | Three times in the guarantees were lengthened or dropped. | They stay. They follow from the default settings and hide no loss, and shortening them is speed work. |
| 7 | An ownerless topic can hold up other topics' metadata. | It stays [a known issue](bugs/named-producer-held-up.md). It is a wait, and the other answers make clients skip records. |
| 8 | Some healthy admin calls are refused. | They stay known issues. A refused call does nothing, and [each attempt to spare it](bugs/healthy-edit-refused.md) would let a late change act. |
| 9 | A forgotten producer's retry is stored twice by more clients. | Such a retry is now refused, [unless it has newer timestamps](bugs/forgotten-producer-stores-twice.md). |
| 10 | A list of groups can name a group twice. | Partly mended. [What is left](bugs/twin-shortens-group-list.md) is a known issue. |
| 11 | Kafka's list leaves out declared families. | It stays, since it takes an operator's declaration. The guarantees now name it. |
| 12 | A full node closes an idle connection instead of refusing a newcomer. | It stays. An idle connection has nothing under way, so nothing is lost. |
| 13 | Four differences from Kafka became 27. | They stay. The comparison had become wider, and the product hadn't changed. |
| 14 | Only a high watermark that puts the reader at the end is fresh. | [Every one is fresh now](bugs/home-gives-no-high-watermark.md). |
| 15 | Readers meet compaction's gaps. | It stays. It takes a compacted topic. |
| 16 | After a restore, a ledger that BookKeeper no longer lists counts as expired. | It stays. BookKeeper can't open such a ledger, and a move that would [strand its metadata](bugs/moved-store-strands-bookkeeper.md) is refused. |
| 17 | One owner takes only so many appends. | It stays a known issue. It is speed work. |
| 18 | Disks, memory and topics cost more. | They stay. They are measured sizes. |
| 19 | Transactions were withdrawn. | They stay off. |

## Contradictions

| | what disagreed | what became of it |
| --- | --- | --- |
| 1 | No cut costs a right answer, but a held deletion can hide later records. | It is [a known issue](bugs/late-request-without-a-trace.md), and the guarantees point to those. No server can tell such a request from a new one. |
| 2 | Moves cost nobody anything, but direct kafkajs consumers skipped records. | Mended by [home nodes and starting points](home-nodes.md). |
| 3 | No commit goes back, but librdkafka undoes a rewind, and a paused consumer commits for a new topic. | The first is mended [for default settings](bugs/rdkafka-repeats-older-commit.md). [The second](bugs/commit-reaches-new-topic.md) is a known issue. |
| 4 | A retry is stored once, but stock producers renumber their batches. | They are known issues. A renumbered batch looks like a new one to any server. |
| 5 | No fault loses records, but two old disks do, possibly unreported. | The loss can't be prevented. Two other machines now keep each writer's note, so it is [nearly always reported](bugs/kb6-two-bad-disks-of-a-ledger.md). |
| 6 | A quorum is enough and a restart is always safe, but some restarts wait. | The pages agree. `deploying.md` and the runbook now name the waits, which lose nothing. |
| 7 | A lost zone's 3 s was a promise on one page and a target on another. | The pages agree. `zones.md` names the clients that it holds for. |
| 8 | The status is healthy while clients can't reach an owner, and Metadata always shows three replicas. | The first is [a known issue](bugs/kb25-unreachable-owner.md). The protocol's page says that the other two replicas stand for no disks. |
| 9 | A backup returns all that came before it, but kept records could be lost. | Mended, as narrowing 3. |
| 10 | Expiry was said to wait only in clusters with kept topics, but also waits after any restore. | The pages agree, and the status says what it waits for. |
| 11 | After an accepted loss, reads of lost records fail, but a long-lived topic goes on without them. | The pages agree. It takes an operator who has given those records up, and the runbook now names the exception. |
| 12 | Deleted records stay in a batch, and in a carrier, a feed or a second site. | The first is [mended](bugs/deleted-record-is-rewritten.md). The page on erasure now names the other copies. |
| 13 | Topics' retention stopped on full disks, and DeleteRecords was said to free no space. | The first is [mended](bugs/full-disks-stop-topic-retention.md). The pages agree that DeleteRecords frees a kept topic's space in the next rounds. |
| 14 | A refused setting was said to be harmless to a migration, which also waited too briefly for groups. | Mended by `cleave mirror check` and `cleave mirror offsets`, and the page's steps. |
| 15 | A carrier's record is in its member, unless that is deleted meanwhile. | The pages agree. The two calls overlap, so either order is right. |
| 16 | A feed has each record once, but only a notice for some. | The page names the cases beside the promise. [The silent ones](README.md#bugs) were mended. |
| 17 | A token sees only its prefixes, but a feed shows its whole family. | The pages agree. Giving a token the feed is an operator's act, and `security.md` now says what it shows. |
| 18 | A list is whole, but lacks unlisted families, and so does a second site. | `cleave mirror copy` copies them, their carriers and feeds are listed, and the guarantees name the exception. |
| 19 | Obsolete copies count against the size limit, and a rebuilt disk can hold twice the limit. | The rebuilt disk is [mended](bugs/rebuilt-disk-exceeds-limit.md), and so are [the obsolete copies](bugs/dry-run-misses-returning-disk.md). |
| 20 | There are no transactions, but a feed's page promised how it treats them. | The sentence is gone. |

## Since 3aceeb6

A second reading compared the README, the guarantees, and the pages on zones, clients, their faults and the differences from Kafka with those of 3aceeb6. These sentences promised less than before.

| what had become narrower | what became of it |
| --- | --- |
| The return of a zone that was only cut off or frozen was said to be enough only from level 6 on. | Restored for every level. |
| A lost zone's 3 s left out directly connected stock clients. | Restored. The page names their wait as [a known issue](bugs/kb25-unreachable-owner.md). |
| librdkafka's reordering in a move was listed among the faults that clients have on Kafka too. | The page now calls it [a known issue](bugs/plain-producers-reorder-in-moves.md). |
| Spring Boot needs a setting in a tier of gateways. | It is [a known issue](bugs/tier-strands-spring.md). |
| On BookKeeper, appends wait for Cleave's store once a bookie has failed. | It stays, as the cost of [a fix for a loss](bugs/stock-zookeeper-hides-new-bookies.md). |
| A restarted store waits for drained nodes that haven't been seen to stop. | It stays, as the cost of [a fix for a loss](bugs/older-store-passes-weaker-checks.md). |
| Batches with very many headers, renumbered batches and timestamps over a century ahead are refused. | They stay. Each is refused before any harm. |
| The guarantees name unlisted families, a restored store's reclaimed ledgers, and a store member that restarts while another is down. | They stay. Other pages had each of these at 3aceeb6. |
| The README's comparison has worse figures. | They are those of the newest run. |
