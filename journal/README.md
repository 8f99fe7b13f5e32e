# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures are as
they were measured at the time. [The documents](../docs/README.md) say how things stand now.

The work between `504c91a` and `b92b4c0` survives only as that one commit. The hashes from that time that these files name can't be checked out, and
the rejected designs that they held are gone.

| about | files |
| --- | --- |
| the split | [the hand-over](hand-over.md), [the same under overload](overloaded-hand-over.md), [serving before rewriting](serve-before-rewriting.md), [relays](relays.md), [passing appends on after a move](passing-appends-on.md), [a hot owner that falls behind](slow-owner.md), [naming and going round slow machines](slow-machines.md), [slow syncs](slow-syncs.md), [keeping no standing queue](standing-queues.md), [shedding load by waits](shedding-load.md), [a hop less for hot appends](hop-less.md), [choosing the cut](choosing-the-cut.md), [the measure of load](measure-of-load.md), [keeping nodes even](even-nodes.md), [a dense cluster](dense.md), [the hash of a name](name-hash.md), [fencing and intent records](fencing-and-intent-records.md), [spreading the table](gossip.md), [memory for peers](peer-memory.md), [an idle node](idle-node.md), [real networks](real-networks.md), [splitting unasked](automatic-splits.md) |
| the log | [its engine](engine.md), [bounding what is logged](bounding-what-is-logged.md), [stock BookKeeper as a second one](stock-bookkeeper.md), [a bookie's files](bookie-files.md), [reading single blocks](reading-blocks.md), [the page cache](page-cache.md), [write amplification](write-amplification.md), [one log a node](one-log-a-node.md), [its layout](log-layout.md), [batching](batching.md), [the append path](append-path.md), [what an append costs the servers](cost-of-an-append.md), [quiet nodes](quiet-nodes.md), [a lean path for Produce](lean-produce.md), [one node on a whole machine](whole-machine.md), [many readers of the same topics](fan-out.md), [spare nodes](spare-nodes.md) |
| failures | [noticing them](failure-detection.md), [home nodes for clients that moves confuse](home-nodes.md), [shortening a failover](failover.md), [a failover in half a second](quick-failover.md), [shorter hand-overs](shorter-hand-overs.md), [two regressions of the hand-over](hand-over-regressions.md), [a follower for a busy log](log-follower.md), [silent machines](silent-machines.md), [two machines at once](two-machines.md), [zones](zones.md), [unexplained runs](unexplained-runs.md), [closing logs without an evicted disk](standby-copies.md), [working over full links](full-links.md), [what the fixes cost](cost-of-correctness.md), [promises that had been narrowed](narrowed-promises.md), [a full restart](full-restart.md), [a control plane for 1,000 nodes](control-plane-at-scale.md), [an interrupted close](interrupted-close.md), [how many topics a node may hold](topic-limit.md), [stopping without one](rolling-restarts.md), [exiting when a thread fails](fail-stop.md) |
| bad disks | [bookies](distrusting-bookies.md), [what a loss leaves](what-a-loss-leaves.md), [store members](store-disks.md), [a clean restart while a zone is down](clean-restarts.md), [a store that goes back](store-rollback.md), [refusing a stock ZooKeeper](own-members-only.md), [witnesses of a loss](witnesses-of-a-loss.md), [noticing a lost one](store-member-health.md), [reused addresses and missing volumes](identity.md), [repair](repair.md), [its pace](repair-pace.md), [filling a new disk](evening-disks.md), [overload and new ledgers](roll-storms.md), [knowing that a copy is whole](whole-copies.md), [torn writes](torn-writes.md) |
| forgetting | [retention](retention.md), [who may change it](changing-retention.md), [rounds of expiry](rounds.md), [a family's settings](family-settings.md), [packing old records](packing.md), [an object store](object-store.md), [holding records for backups](holding-for-backups.md), [deliveries of records that have gone](deliveries-and-gone-records.md), [polling the owners](polling-owners.md), [full disks](full-disks.md), [long chains](long-chains.md), [sharing the chains out](sharing-chains.md), [deleting topics](deleting-topics.md), [ordering late requests at the owner](ordering-at-the-owner.md), [requests after a pause](requests-after-a-pause.md), [topic settings](topic-settings.md), [archives and compaction](archives.md), [producers](producers.md) |
| operating | [status, alerts and a quiet start](monitoring.md), [the console and the commands](console-and-commands.md) |
| upgrades | [formats that can change](formats.md), [the second level and the frozen folders](format-level-2.md), [no longer running beside older builds](older-builds.md) |
| the code | [names and layout](names-and-layout.md), [halving the manual](halving-the-manual.md) |
| clients | [the protocol](client-protocol.md), [the Java client](client.md), [the gateway](gateway.md), [a frozen process's clients](frozen-processes.md), [limits that locked stock clients out](stock-client-limits.md), [carriers](carriers.md), [feeds](feeds.md), [transactions](transactions.md), [their participants](participants.md), [ends through a gateway](ends-through-a-gateway.md), [readers](readers.md), [reading a backlog](catch-up-reads.md), [consumer groups](consumer-groups.md), [their newer protocol](consumer-protocol.md), [other people's clients](other-clients.md), [playing against Kafka](playing-against-kafka.md), [topic partitions and ids](topic-partitions.md), [listing topics](listing-topics.md), [listing groups](listing-groups.md), [metadata in an outage](metadata-in-an-outage.md), [access control](access-control.md), [tenants](tenants.md), [a company's identities](identities.md), [unauthenticated connections](unauthenticated-connections.md), [orchestrators](orchestrators.md) |
| speed | [plain topics as bytes](packed-topics.md), [crowds of producers](crowds-of-producers.md), [the baseline](baseline.md), [the comparison with Kafka and Pulsar](comparison.md), [what made writers wait](tail-latency.md), [untidy traffic and owners short of CPU](untidy-traffic.md), [appends that travel alone](lone-appends.md), [higher rates](higher-rates.md), [half a million a second](half-a-million-a-second.md), [400 nodes on many machines](scale.md) and [on one](crowded-machine.md), [a cutover among them](cutover-at-scale.md), [one with no core to spare](cold-destination.md), [losing the hot machine](hot-machine-loss.md), [one that touches two nodes](route-versions.md), [from the client to the owner](client-to-owner.md), [what a split's worst second waits for](worst-second.md) |
| timed runs | [the one-machine workloads beside dd0c27e](final-timings.md), [figures of many commits](figures-of-many-commits.md), [where the time goes at full size](where-the-time-goes.md), [restarting quickly](restarting-quickly.md), [the append path's targets, and what is in the way](append-targets.md), [what the fixes for correctness cost](cost-of-the-fixes.md), [on one machine](runs-on-one-machine.md), [on many](runs-at-scale.md), [figures that were replaced](earlier-figures.md) |
| checking | [the simulator](simulator.md), [the log in the simulator](log-simulator.md), [operators' procedures in it](simulating-procedures.md), [the checker](checker.md), [a record under faults](record-under-faults.md), [the lab's faults](lab-faults.md), [its tables of time](tables-of-time.md), [whether the checks can fail](safeguards.md), [the audit](audit.md), [the closing audit](closing-audit.md), [a record of every client under faults](record-of-every-client.md), [hostile input](fuzzing.md), [steady tests](steady-tests.md), [a model's independent review of changed checks](reviews-of-changed-checks.md), [the build's time and its failures](build-time.md), [the closing checks](closing-checks.md), [playing the earlier findings again](earlier-findings.md), [independent checks of transactions and hidden moves](independent-checks.md), [of groups, families and packs](checks-of-groups-and-packs.md) |

## Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test. Those that aren't wholly fixed come first, and are in
[the known issues](../docs/known-issues.md). A settled one has become documented behaviour, because it is deliberate or Kafka does no better.

| bug | status |
| --- | --- |
| [Nodes that are cut off together go on acknowledging after an accepted loss](bugs/cut-off-nodes-outlive-their-epoch.md) | partly fixed |
| [After a group's move, librdkafka's admin client crashed when it listed the offsets, and couldn't change them](bugs/rdkafka-admin-crashes-after-move.md) | partly fixed |
| [One lost record of a compacted topic stopped expiry in the whole cluster](bugs/lost-record-stops-all-expiry.md) | partly fixed |
| [After a failover had ended, an idle librdkafka admin client's next call failed](bugs/admin-refused-after-failover.md) | partly fixed |
| [Late changes are ordered less well during an upgrade from 5ad369d](bugs/late-changes-during-upgrade.md) | partly fixed |
| [A healthy admin client that sets a value back can have its connection closed](bugs/healthy-edit-refused.md) | partly fixed |
| [After a topic is created again, kafkajs's first commit for it is refused and not repeated](bugs/kafkajs-commit-dropped.md) | partly fixed |
| [After a crowd of producers, an idle one's record with an old timestamp ended Streams](bugs/crowd-stops-streams.md) | partly fixed |
| [The memory reserve for failovers has holes](bugs/kb21-holes-in-the-reserve.md) | partly fixed |
| [While one topic has no owner, a Java producer with its own client id may not get at its healthy topics](bugs/named-producer-held-up.md) | partly fixed |
| [librdkafka's deletion of a topic got NOT_CONTROLLER on a cluster without faults](bugs/rdkafka-not-controller.md) | partly fixed |
| [A move of the controller shows to librdkafka's admin clients that never delete](bugs/gateway-closes-admins-that-never-delete.md) | open |
| [An admin client failed after another one with the same id had touched the topic](bugs/same-id-admin-refused.md) | partly fixed |
| [A group that keeps moving keeps an offer to a member that has unsubscribed](bugs/moving-group-keeps-an-offer.md) | open |
| [librdkafka's transactions can fail although they have time left](bugs/rdkafka-transactions-fail-under-faults.md) | open |
| [Java's producer keeps repeating a batch of a transaction that has timed out](bugs/timed-out-producer-spins.md) | fixed |
| [A secure server that can't check a token yet ends a kafkajs consumer for good](bugs/starting-node-ends-kafkajs.md) | partly fixed |
| [Clients of one token can keep each other's large requests waiting](bugs/clients-of-one-token-share-memory.md) | partly fixed |
| [librdkafka dropped an unlisted topic that it had named](bugs/named-unlisted-topic-is-dropped.md) | partly fixed |
| [With a size limit and kept records, regular backups keep the status failing and the disks over the limit](bugs/regular-backups-lift-size-limit.md) | partly fixed |
| [Java's consumer can dial a frozen node many times before it asks another](bugs/java-consumer-redials-frozen-node.md) | open |
| [A list of groups could be short if another lister had the same name](bugs/twin-shortens-group-list.md) | partly fixed |
| [`max.compaction.lag.ms` was overruled by the topic's size](bugs/max-lag-is-no-limit.md) | partly fixed |
| [A commit for a deleted topic made its group skip a new topic's records](bugs/commit-reaches-new-topic.md) | open |
| [Java's idempotent producer stores records twice when a batch fails just as its delivery timeout ends](bugs/java-timeout-stores-twice.md) | partly fixed |
| [A send of kafkajs's that repeats another's numbers and contents is stored only once](bugs/kafkajs-same-contents.md) | open |
| [An older client writes to another cluster that has taken its cluster's address](bugs/kb14-another-cluster-at-the-address.md) | open |
| [Appends wait for an owner that their client can't reach](bugs/kb25-unreachable-owner.md) | partly fixed |
| [A record that is too large can make librdkafka's idempotent producer store other records twice](bugs/large-record-duplicates-rdkafka.md) | partly fixed |
| [librdkafka's repeat of an older commit undid a confirmed one](bugs/rdkafka-repeats-older-commit.md) | partly fixed |
| [librdkafka's idempotent producer stores records twice once any of its records has timed out](bugs/rdkafka-timeout-stores-twice.md) | partly fixed |
| [A stock client's late change can act if nothing shows that it was given up](bugs/late-request-without-a-trace.md) | open |
| [A librdkafka consumer that joined during a short outage read nothing for five minutes](bugs/rdkafka-consumer-stalls-after-outage.md) | partly fixed |
| [librdkafka and kafka-python stopped for good in a tier of gateways, although one was up](bugs/gateway-tier-strands-clients.md) | partly fixed |
| [Above 250,000 listed topics, Sarama and aiokafka can't start](bugs/many-topics-lock-clients-out.md) | open |
| [A move reordered the records of a librdkafka producer with default settings](bugs/plain-producers-reorder-in-moves.md) | partly fixed |
| [Planned moves reorder the records of a Java producer with `acks=1`](bugs/java-acks-one-reorders-in-moves.md) | partly fixed |
| [Another producer's timestamp makes a new batch look like a renumbered one](bugs/new-record-called-renumbered.md) | partly fixed |
| [Batches between two lost stretches of a log are lost too, if nothing shows their topic's life](bugs/batches-of-no-known-life.md) | partly fixed |
| [A machine that is slow but still heard keeps its partitions](bugs/slow-machine-keeps-its-partitions.md) | fixed |
| [Sarama skipped records after a rejoin in its group's first seconds, or with a shared client](bugs/sarama-skips-after-early-rejoin.md) | partly fixed |
| [In a tier of gateways, lists of groups hang or have each group twice](bugs/tier-breaks-group-lists.md) | partly fixed |
| [A static member that closes during a failover can't come back for a session](bugs/static-member-waits-after-lost-leave.md) | open |
| [Java's clients before 4.0 never move to another gateway](bugs/tier-strands-spring.md) | open |
| [After a restore, one replaced disk kept ordinary topics from being read from their start](bugs/replaced-disk-blocks-restored-readers.md) | fixed |
| [A client with a home node could get a high watermark of -1, or an old one](bugs/home-gives-no-high-watermark.md) | fixed |
| [On BookKeeper, records couldn't be read while the metadata store was away](bugs/bookkeeper-reads-need-the-store.md) | a limit of the fault model |
| [With one of a log's three disks away, restarting a second makes its partitions wait](bugs/kb17-restart-waits-for-third-disk.md) | a limit of the fault model |
| [Ledgers don't age on a node that never runs for three minutes](bugs/kb26-short-runs-age-nothing.md) | settled |
| [On stock BookKeeper, one rolled-back bookie dropped acknowledged appends](bugs/kb3-rolled-back-stock-bookie.md) | a limit of the fault model |
| [kafkajs and Sarama rebalance, and read records again, when their group changes its node](bugs/kb31-rejoin-at-a-new-coordinator.md) | settled |
| [A healthy node that is held up for a second is evicted](bugs/kb32-healthy-nodes-evicted.md) | settled |
| [Two bad disks of an open ledger can end it early, and nothing notices](bugs/kb6-two-bad-disks-of-a-ledger.md) | a limit of the fault model |
| [A restore gives up a moved ledger whose holders aren't running](bugs/moved-ledger-of-absent-node.md) | a limit of the fault model |
| [An older store is believed while all who know better are away](bugs/older-store-unnoticed.md) | a limit of the fault model |
| [An overwrite of the file being written is missed if it falls within one of the node's own writes](bugs/overwrite-within-a-write.md) | a limit of the fault model |
| [Splits and failovers wait for half of the nodes after the store restarts or elects](bugs/restarted-store-waits-for-nodes.md) | a limit of the fault model |
| [A wiped store is seeded again if every process that is asked is empty too](bugs/second-ring-beside-unlisted-nodes.md) | a limit of the fault model |
| [Two store members that are rolled back together can outvote the one that is right](bugs/two-members-rolled-back.md) | a limit of the fault model |
| [A rebuilt disk can hold twice the size limit](bugs/rebuilt-disk-exceeds-limit.md) | fixed |
| [A feed repeats records whose copies expired before their receipts arrived](bugs/feed-repeats-after-its-own-expiry.md) | fixed |
| [Deleted records of a kept topic keep the size limit off](bugs/deleted-kept-records-stop-size-limit.md) | fixed |
| [A topic that is no longer kept turns the size limit off](bugs/lapsed-topic-stops-size-limit.md) | fixed |
| [`cleave topic undelete` refuses a long-lived topic whose records are still on disk](bugs/undelete-refuses-long-lived.md) | fixed |
| [A topic's own retention stops while the disks are full](bugs/full-disks-stop-topic-retention.md) | fixed |
| [Groups that commit faster than the write rate lose their members](bugs/write-rate-expels-members.md) | fixed |
| [A late commit can raise an offset once the group's record of changes is full](bugs/full-record-lets-commit-raise.md) | fixed |
| [A topic that is being created can be shown with one partition](bugs/half-created-topic-has-one-partition.md) | fixed |
| [Metadata shows a growth that isn't finished](bugs/half-grown-topic-is-shown.md) | fixed |
| [A confirmed edit of `cleanup.policy` is dropped beside another](bugs/concurrent-policy-edit-lost.md) | fixed |
| [A home that is cut off from the other nodes keeps its kafkajs clients](bugs/cut-off-home-strands-kafkajs.md) | fixed |
| [A short cut leaves kafkajs without a home, and a later move loses records](bugs/kafkajs-without-a-home.md) | fixed |
| [A rolling restart makes Sarama store a record twice](bugs/stopped-home-repeats-sarama.md) | fixed |
| [A Java producer's sends hang after a slow failover](bugs/java-producer-strands-sends.md) | fixed |
| [A Sarama group that begins at the oldest record could be given the end as its starting point](bugs/oldest-group-starts-at-end.md) | fixed |
| [A secret that is given in the wrong place can be repeated in the complaint](bugs/complaints-quote-secrets.md) | fixed |
| [`cleave mirror check` can call a compacted topic's copy whole after the topic was made anew](bugs/mirror-check-trusts-old-notes.md) | fixed |
| [A topic with a comma in its name couldn't be copied to a second site](bugs/comma-stops-second-site.md) | fixed |
| [An unlisted family's members weren't copied to a second site](bugs/unlisted-family-is-not-copied.md) | fixed |
| [A record that fitted at the first site could be too large for the second](bugs/recompressed-record-stops-second-site.md) | partly fixed |
| [The copying to a second site skipped records after a restore](bugs/copy-skips-after-restore.md) | fixed |
| [A stored record with millions of headers exhausts a Java reader's heap](bugs/many-headers-exhaust-readers.md) | fixed |
| [An idempotent Sarama or kafkajs producer could never write again to a topic that had forgotten it](bugs/forgotten-sarama-and-kafkajs-fail.md) | fixed |
| [A fork that was refused took over the original's ensemble after its next election](bugs/fork-takes-ensemble.md) | fixed |
| [An owner that hears late of a longer retention trims by the old one](bugs/longer-retention-heard-late.md) | fixed |
| [A gateway's held change that nobody repeated acts after a restart of all nodes](bugs/unrepeated-change-outlasts-restart.md) | fixed |
| [Shortening the cluster's retention can override a topic's longer one](bugs/shortening-overrides-topic-retention.md) | fixed |
| [A list of groups that is asked of the nodes directly can be short](bugs/kb12-group-list-misses.md) | fixed |
| [After an old backup was restored, kept topics stayed unreadable and nothing expired](bugs/old-backup-stops-expiry.md) | fixed |
| [A healthy node exited when its session with the store ended](bugs/session-end-stops-node.md) | fixed |
| [A list of groups was empty after the lister's short eviction](bugs/group-list-empty-after-short-eviction.md) | fixed |
| [A very large group that is connected directly stalls after a split](bugs/kb20-large-group-stalls.md) | fixed |
| [Edits behind a malformed one kept their memory, until the node answered nobody](bugs/bad-edit-leaks-memory.md) | fixed |
| [After the clock was set back, files of expired records weren't deleted](bugs/clock-set-back-keeps-files.md) | fixed |
| [A malformed DescribeConfigs left its node answering nobody](bugs/bad-describe-configs-wedges-node.md) | fixed |
| [A malformed OffsetDelete blocked its token's requests about groups](bugs/bad-offset-delete-blocks-groups.md) | fixed |
| [Through a gateway, quiet partitions had no end while another was busy](bugs/gateway-hides-the-end.md) | fixed |
| [A failover or a topic's deletion stopped librdkafka's idempotent producer for good](bugs/kb22-rdkafka-unknown-producer.md) | fixed |
| [A very long name with many partitions stalled shared threads](bugs/long-illegal-name-stalls-threads.md) | fixed |
| [Idle fetch sessions had their node evicted](bugs/idle-sessions-evict-node.md) | fixed |
| [Producers that hung up together stalled a gateway's appends](bugs/hang-ups-stall-gateway.md) | fixed |
| [DescribeLogDirs requests of closed connections piled up](bugs/abandoned-log-dirs-pile-up.md) | fixed |
| [Asking for `__consumer_offsets` made an empty topic of that name](bugs/offsets-topic-is-a-decoy.md) | fixed |
| [Strangers with wrong tokens locked tenants out of a secure gateway](bugs/wrong-tokens-lock-gateway.md) | fixed |
| [A stranger's TLS hellos at the peer port had a healthy node evicted](bugs/tls-hellos-evict-nodes.md) | fixed |
| [The news of huge commits filled the heap, and had nodes evicted](bugs/commit-news-outlives-request.md) | fixed |
| [A drain said that a process could be switched off, although it was a member of the store](bugs/drain-forgets-other-roles.md) | fixed |
| [A store of five on uneven slow links kept losing its new leader](bugs/early-follower-leaves.md) | fixed |
| [The status was healthy while a node could delete nothing](bugs/failing-expiry-status-0.md) | fixed |
| [A new epoch took its retention from whichever node answered first, and deleted records](bugs/fork-forgets-retention.md) | fixed |
| [A fork took the original's store while that was barred](bugs/fork-takes-barred-store.md) | fixed |
| [A late change acted once its partition had come back to the node](bugs/late-change-meets-returning-partition.md) | fixed |
| [A gateway that had just woken dated a repeat back, so the first attempt undid a commit and hid records](bugs/paused-gateway-backdates-repeat.md) | fixed |
| [One token's flood of stamps could have other tenants' deletions refused](bugs/stamp-flood-refuses-others.md) | fixed |
| [A held edit acted although its client had repeated it over an older connection to a gateway](bugs/repeat-over-older-connection.md) | fixed |
| [A Java consumer's held heartbeats vouched for its late commit](bugs/held-heartbeats-vouch-for-commit.md) | fixed |
| [After a move, Sarama's admin client can't describe or list groups](bugs/sarama-admin-fails-after-move.md) | fixed |
| [A reader couldn't tell that its topic had been deleted and had grown past its offset](bugs/reader-misses-new-topic.md) | fixed |
| [A gateway repeats a request that no node can answer for 20 s](bugs/gateway-repeats-unanswerable.md) | fixed |
| [A request behind a slow join can cost the connection](bugs/request-behind-join-closes.md) | fixed |
| [An edit that was said to have changed nothing took effect](bugs/refused-edit-takes-effect.md) | fixed |
| [After a new epoch, every move refused a healthy kafkajs consumer's join](bugs/restored-cluster-refuses-kafkajs-joins.md) | fixed |
| [A slow failover made librdkafka's group rebalance and skip records](bugs/slow-failover-skips-rdkafka.md) | fixed |
| [On links of 50 Mbit/s or less, heirs are evicted as they take over](bugs/slow-link-evicts-heirs.md) | fixed |
| [A store member kept a write that was never committed, and acknowledged records were lost](bugs/uncommitted-write-returns.md) | fixed |
| [A commit that waited for its topic's owner landed after the next one](bugs/abandoned-commit-lands-late.md) | fixed |
| [Abandoned joins stopped a node from reading any request](bugs/abandoned-joins-wedge-node.md) | fixed |
| [`cleave keys add-token` overwrote the only copy of another token's secret](bugs/add-token-overwrites-secret.md) | fixed |
| [A HEAD or a DELETE of a confirmation's address made the change](bugs/any-method-confirms.md) | fixed |
| [The backup of a store that went back replaced the good file if the table's version was the same](bugs/backup-of-older-chains.md) | fixed |
| [The backup of a retired store succeeded, and replaced the good one](bugs/backup-of-retired-store.md) | fixed |
| [On BookKeeper, a node whose connection broke as it started never wrote again](bugs/bookies-never-found-again.md) | fixed |
| [A disk that was full for a moment ruined the log of the store's leader](bugs/brief-full-disk-ruins-store.md) | fixed |
| [A burst of held-up requests passed for a round trip](bugs/burst-passes-for-round-trip.md) | fixed |
| [An heir that lost the store in the middle of its replay was evicted](bugs/busy-heirs-evicted.md) | fixed |
| [One request about many groups could hold up every commit at a node](bugs/claims-checked-in-square-time.md) | fixed |
| [`close()` left thousands of commits unanswered](bugs/close-leaves-commits-hanging.md) | fixed |
| [One Produce with forged topic ids stopped all appends at a gateway](bugs/colliding-ids-stall-gateway.md) | fixed |
| [An ignored `dry_run`, a drain that wasn't one, and a refusal that created a topic](bugs/commands-say-the-wrong-thing.md) | fixed |
| [An acknowledged commit went back after a cut](bugs/commit-goes-back.md) | fixed |
| [Three copies on one machine counted as three](bugs/copies-on-one-machine-count-as-three.md) | fixed |
| [A copy on one ZooKeeper server took over the original's nodes](bugs/copy-on-one-zookeeper.md) | fixed |
| [A node never noticed that the file it was writing had been cut short](bugs/current-file-cut-unnoticed.md) | fixed |
| [A writer that was cut off from the store as it rolled made the size limit take its records for older than they were](bugs/cut-off-writer-misdates-ledger.md) | fixed |
| [A split cut over across a link that had long been dead](bugs/cutover-over-dead-link.md) | fixed |
| [One flipped bit kept a store member out, and nothing said why](bugs/damaged-epoch-keeps-member-out.md) | fixed |
| [A node with a damaged index ran on, and the status was healthy](bugs/damaged-index-status-0.md) | fixed |
| [Five large DeleteGroups kept every larger append out of a node](bugs/delete-groups-stall-appends.md) | fixed |
| [Deleting one topic made librdkafka store another topic's records twice in a failover](bugs/deletion-duplicates-other-topic.md) | fixed |
| [A topic's deletion overtook the creation ahead of it on one connection](bugs/deletion-overtakes-creation.md) | fixed |
| [A replaced lease holder confirmed changes that weren't in the table](bugs/deposed-holder-confirms.md) | fixed |
| [A tenant's DescribeGroups ended a small gateway](bugs/descriptions-kill-gateway.md) | fixed |
| [Restarted store members logged "Digest version not the same"](bugs/digest-version-warning.md) | fixed |
| [The documents contradicted each other](bugs/documents-contradict-each-other.md) | fixed |
| [`node drain --wait` ignored a held split that was copying to the node](bugs/drain-ignores-held-split.md) | fixed |
| [After a move of the store, the cluster waited for drained nodes](bugs/drained-nodes-still-needed.md) | fixed |
| [Drained nodes that still ran took the only copies of new records](bugs/drained-nodes-take-new-records.md) | fixed |
| [While the fullest node was down, a size limit's dry run announced that nothing would go](bugs/dry-run-misses-absent-nodes.md) | fixed |
| [A size limit took more than its dry run's upper figure, or than its figure during a repair](bugs/dry-run-misses-moved-topics.md) | fixed |
| [A returning node's surplus copies made the size limit delete records](bugs/dry-run-misses-returning-disk.md) | fixed |
| [Surplus copies filled every disk under a size limit](bugs/surplus-fills-disks.md) | fixed |
| [During a drain, the size limit's dry run said that nothing would go](bugs/dry-run-misses-drain.md) | fixed |
| [While repair filled a third machine, the size limit's dry run said that nothing would go](bugs/dry-run-misses-third-machine.md) | fixed |
| [The dry run of a shorter age announced too few bytes](bugs/age-dry-run-counts-entries.md) | fixed |
| [A size limit deleted many times what its dry run had announced](bugs/dry-run-says-too-little.md) | fixed |
| [In a quiet cluster a store member whose disk gave I/O errors said that it was ready](bugs/failing-store-disk-ready.md) | fixed |
| [In a failover the Java client failed valid appends to a topic with a small limit](bugs/failover-fails-small-records.md) | fixed |
| [A failover made librdkafka renumber its batches and store records twice](bugs/first-batch-renumbering.md) | fixed |
| [A fork that ran beside the healthy original never noticed it, and took its store when it stopped](bugs/fork-beside-healthy-original.md) | fixed |
| [A fork whose store was newer than its disks passed the check if a whole ledger was missing](bugs/fork-lacks-whole-ledger.md) | fixed |
| [A fork's nodes that started late skipped the check for a newer store](bugs/fork-late-nodes-unchecked.md) | fixed |
| [A fork's check could miss a ledger that its writer had been slow to leave](bugs/fork-misdates-a-switch.md) | fixed |
| [A fork from snapshots in the documented order lost old topics, or never served](bugs/fork-store-last.md) | fixed |
| [A fork took over the original's standalone ZooKeeper when it reached that at another address](bugs/fork-takes-standalone-original.md) | fixed |
| [A fork brought back a shorter retention and revoked tokens](bugs/fork-undoes-settings.md) | fixed |
| [A first start that was interrupted just after the first election never finished](bugs/founding-interrupted.md) | fixed |
| [LZ4 and zstd batches could carry bytes that the node never read](bugs/frames-with-hidden-tails.md) | fixed |
| [A store with a full history got no quorum on slow links](bugs/full-store-never-elects.md) | fixed |
| [Behind a gateway, asynchronous commits fell behind without bound](bugs/gateway-commits-fall-behind.md) | fixed |
| [A gateway's late copy of a join fenced the member that had sent it](bugs/gateway-fences-static-member.md) | fixed |
| [A new scope left a token's connections open at a gateway](bugs/gateway-keeps-rescoped-connection.md) | fixed |
| [A gateway let a leave or a join overtake the same connection's commits](bugs/gateway-leave-overtakes-commits.md) | fixed |
| [A gateway's list of groups was short in a failover](bugs/gateway-list-misses-groups.md) | fixed |
| [A revoked token kept opening a gateway's metrics once its first nodes had gone](bugs/gateway-misses-revocation.md) | fixed |
| [A short pause ended a gateway that had many waiting readers](bugs/gateway-out-of-memory.md) | fixed |
| [A gateway read records several times over, so a tenant got a fraction of its read quota](bugs/gateway-rereads-records.md) | fixed |
| [A gateway served records after their deletion was confirmed](bugs/gateway-serves-deleted-records.md) | fixed |
| [A gateway told readers that they were at the end when they weren't](bugs/gateway-stale-end.md) | fixed |
| [Behind a gateway whose memory was full, consumers stopped reading a farther owner's topics](bugs/gateway-starves-farther-owner.md) | fixed |
| [Behind a gateway, one slow owner delayed a consumer's other topics in every fetch](bugs/gateway-waits-for-slow-owner.md) | fixed |
| [A restored cluster could delete the only trace of given-up records at once](bugs/given-up-records-deleted-early.md) | fixed |
| [An heir that couldn't read the dead log kept the partition for ever](bugs/heir-cannot-read.md) | fixed |
| [A node that was cut off from the store was made an heir](bugs/heir-without-store.md) | fixed |
| [Healthy heirs were evicted at the moment when the store came back](bugs/heirs-evicted-as-store-returns.md) | fixed |
| [A held split's copy could outgrow its destination's memory](bugs/held-copy-outgrows-memory.md) | fixed |
| [Commits of wide splits could fill a store member's heap](bugs/history-exhausts-member-heap.md) | fixed |
| [A stranger ended a small gateway through its metrics port](bugs/http-heads-kill-gateway.md) | fixed |
| [A disk that had stopped answering still counted as a whole copy](bugs/hung-disk-status-0.md) | fixed |
| [In a quiet cluster the status was healthy while a store member's disk hung](bugs/hung-idle-leader-status-0.md) | fixed |
| [The status was healthy while the disk of the store's leader hung](bugs/hung-store-leader.md) | fixed |
| [After Ctrl-C in the first `cleave up`, that folder never started](bugs/interrupted-first-up.md) | fixed |
| [A fork whose coordinator was killed could never be finished](bugs/interrupted-fork.md) | fixed |
| [Records of kafkajs's idempotent producer were acknowledged and never stored](bugs/kafkajs-acked-not-stored.md) | fixed |
| [A node that had been cut off finished old changes](bugs/kb1-kb10-cut-node-acts-late.md) | fixed |
| [A paused gateway put a group's offset back](bugs/kb11-paused-gateway-commit.md) | fixed |
| [Sarama's default commits vanished in silence](bugs/kb13-sarama-commits-vanish.md) | fixed |
| [A coordinator whose thread was stuck kept the lease](bugs/kb15-stuck-coordinator.md) | fixed |
| [Appends waited through a coordinator's outage although the new owner served](bugs/kb18-append-waits-for-coordinator.md) | fixed |
| [After nodes had swapped addresses, an older Java producer or consumer never recovered](bugs/kb19-java-client-stays-at-wrong-node.md) | fixed |
| [A slow name server held up heartbeats](bugs/kb23-slow-name-server.md) | fixed |
| [A new disk's wait began again without end](bugs/kb24-new-disk-waits-again.md) | fixed |
| [A node's heap crept upwards, and a cache was over twice as large as it counted](bugs/kb26-heap-creeps.md) | fixed |
| [A node with a heap of 64 MiB ran out of memory below its limit on topics](bugs/small-heap-has-no-room-for-its-limit.md) | fixed |
| [A restore failed if it lost its connection to the store](bugs/kb26-restore-loses-connection.md) | fixed |
| [One tenant's groups could use up the memory of everybody's groups and topics](bugs/kb27-one-tenants-groups.md) | fixed |
| [One token could hold all the memory for requests or responses](bugs/kb27-one-token-holds-the-memory.md) | fixed |
| [A revoked token still opened the metrics of gateways and store members](bugs/kb28-revoked-token-opens-metrics.md) | fixed |
| [A stranger could make a server renew TLS keys without end](bugs/kb29-tls-records-without-data.md) | fixed |
| [Three of ZooKeeper's loggers were turned off](bugs/kb33-zookeeper-loggers-off.md) | fixed |
| [The checker once reported two owners at 400 nodes](bugs/kb35-two-owners-at-scale.md) | fixed |
| [Two audits failed, and their explanations were never tried](bugs/kb36-kb37-unexplained-audits.md) | fixed |
| [On BookKeeper, `node-loss.yaml` twice failed to read back thousands of topics](bugs/kb38-read-back-on-bookkeeper.md) | fixed |
| [One OffsetDelete with very long names had its node evicted](bugs/long-names-evict-node.md) | fixed |
| [Beyond the write rate, librdkafka's confirmed commit went back](bugs/refused-commit-comes-back.md) | fixed |
| [Commits within the write rate stopped the token's appends at their node](bugs/commits-starve-appends.md) | fixed |
| [Two tests could race for a free port](bugs/kb40-tests-race-for-a-port.md) | fixed |
| [The founding elections had had no review, and the operators' mistakes had been played only on a plain cluster](bugs/kb41-founding-unreviewed.md) | fixed |
| [A bookie went on working for a moment after a volume was mounted over its folder](bugs/kb5-mounted-over.md) | fixed |
| [librdkafka stored a record twice when a node had forgotten refusing it](bugs/kb8-rdkafka-stores-twice.md) | fixed |
| [A split that was repeated with its key started a second split](bugs/key-is-forgotten.md) | fixed |
| [A kill during a store member's catch-up made it throw its sound copy aside](bugs/kill-empties-store-member.md) | fixed |
| [Each killed node left 14 MiB in the temporary folder](bugs/killed-node-leaves-library.md) | fixed |
| [Through a gateway, a record that was too large stopped librdkafka's idempotent producer in a failover](bugs/large-record-kills-rdkafka.md) | fixed |
| [Two overlapping revocations left no operator's token](bugs/last-operator-revoked.md) | fixed |
| [A `cleave table accept-loss` that was paused at its start began a further epoch when it woke](bugs/late-accept-loss-runs-again.md) | fixed |
| [A paused coordinator carried out operators' old requests](bugs/late-admin-request.md) | fixed |
| [After a disk was replaced, a log that was closed late made the size limit delete younger records](bugs/late-close-hides-old-records.md) | fixed |
| [One cut link stopped changes to topics that neither end owned](bugs/cut-link-stops-topic-changes.md) | fixed |
| [After the controller had moved, kafka-python's admin client could never delete a topic again](bugs/python-admin-never-deletes-again.md) | fixed |
| [Sarama loses its connection when its group returns to a node that it is fetching from](bugs/sarama-eof-when-group-returns.md) | fixed |
| [A late CreateTopics brought back a topic that another client had deleted](bugs/late-creation-revives-topic.md) | fixed |
| [A late DeleteGroups erased a later commit](bugs/late-delete-groups.md) | fixed |
| [A late DeleteRecords removed records that had been acknowledged since](bugs/late-delete-records.md) | fixed |
| [A late DeleteRecords deleted records of a new topic with the same name](bugs/late-delete-records-hits-new-topic.md) | fixed |
| [A late edit shortened the retention of a new topic with the same name](bugs/late-edit-hits-new-topic.md) | fixed |
| [A gateway's late copy of an OffsetDelete erased a later commit](bugs/late-offset-delete.md) | fixed |
| [A restore undid a revocation that only a late process remembered](bugs/late-process-knows-revocation.md) | fixed |
| [After an update, a checkout's `./cleave` could run the earlier version's code](bugs/launcher-loads-old-jars.md) | fixed |
| [LeaveGroup requests for a large group stalled a node's thread](bugs/leaves-stall-node.md) | fixed |
| [One ListGroups stopped every fetch at a node for a minute](bugs/list-groups-stalls-node.md) | fixed |
| [A store of one member logged "Invalid configuration" as an error](bugs/lone-member-called-invalid.md) | fixed |
| [One request with a long name stopped a node's fetches, heartbeats and metadata for half a minute](bugs/long-name-stalls-everybody.md) | fixed |
| [A search by time returned the first record once a later-stamped record had gone](bugs/lookup-by-time.md) | fixed |
| [Requests that name very many partitions or groups ended a small gateway](bugs/many-names-kill-gateway.md) | fixed |
| [An older store went unnoticed after a power cut, or by a process that had been away for long](bugs/marks-lost-or-outdated.md) | fixed |
| [A store member drew wrong conclusions from files that it couldn't open](bugs/member-cannot-open-files.md) | fixed |
| [After a move to another root, a restarted store member refused for good](bugs/member-refuses-after-root-move.md) | fixed |
| [Group members with 32 assignors each exhausted a node's heap](bugs/members-kill-node.md) | fixed |
| [One tenant's deletions of missing topics got other tenants' changes refused](bugs/missing-names-refuse-others.md) | fixed |
| [Going back to an earlier build, or mixing with it, ruined the logs](bugs/mixed-builds-ruin-logs.md) | fixed |
| [A store member took another cluster's root for its own cluster's marker](bugs/nested-root-taken-for-marker.md) | fixed |
| [The documented way to replace stolen keys could not be followed](bugs/new-keys-block-restore.md) | fixed |
| [While one topic had no owner, a new producer couldn't write its healthy topics](bugs/new-producer-held-up.md) | fixed |
| [Empty OffsetDelete requests stalled a node's thread](bugs/offset-deletes-stall-node.md) | fixed |
| [A quiet topic's offset could expire in the middle of a cooperative rebalance](bugs/offset-expires-between-rounds.md) | fixed |
| [Requests for all of a group's offsets stopped every append and read at a node](bugs/offset-fetches-stall-node.md) | fixed |
| [A replaced lease holder answered from its old table](bugs/old-holder-answers.md) | fixed |
| [A restore asked the wrong store, so it neither retired the old one nor refused an outdated backup](bugs/old-store-not-retired.md) | fixed |
| [A deleted topic's start could be shown for its successor](bugs/old-topics-start.md) | fixed |
| [On BookKeeper, one full or hung bookie blocked a failover](bugs/one-bookie-blocks-failover.md) | fixed |
| [A store member with one damaged snapshot voted with a hole in its tree](bugs/one-damaged-snapshot.md) | fixed |
| [One Fetch of 1 MB ended a node](bugs/one-fetch-kills-node.md) | fixed |
| [In a slow failover Metadata said that a topic had one partition](bugs/one-partition-metadata.md) | fixed |
| [One Produce request had a topic's owner evicted](bugs/one-produce-evicts-node.md) | fixed |
| [One Produce request stopped every append at a gateway](bugs/one-produce-stalls-gateway.md) | fixed |
| [One token's waiting joins could keep everybody's groups out of a gateway](bugs/one-token-keeps-joins-out.md) | fixed |
| [Damage to an open ledger was neither reported nor repaired](bugs/open-ledger-damage-unreported.md) | fixed |
| [A stranger exhausted a heap through the HTTP ports](bugs/outsider-exhausts-heap.md) | fixed |
| [A restart of the nodes forgets an edit's repeat over an older connection](bugs/older-repeat-forgotten.md) | fixed |
| [A held deletion of records or commit acts although it was repeated over an older connection](bugs/older-repeat-of-trim-or-commit.md) | fixed |
| [kafka-python's held heartbeats let its late commit reach a new topic](bugs/python-heartbeats-reach-new-topic.md) | fixed |
| [A passing fault at a start exited with 2, so the process was never started again](bugs/passing-fault-exits-2.md) | fixed |
| [A paused node finished the changes that it had begun](bugs/pause-finishes-old-change.md) | fixed |
| [A paused gateway created topics for Metadata requests from before the pause](bugs/paused-gateway-creates.md) | fixed |
| [A paused gateway took a connection from its backlog for a new one, and an offset went back](bugs/paused-gateway-misdates-backlog.md) | fixed |
| [A paused node took an old connection for the youngest, and an acknowledged offset went back](bugs/paused-node-misdates-news.md) | fixed |
| [A paused node deleted records by a retention that had been lengthened meanwhile](bugs/paused-pass-deletes-records.md) | fixed |
| [`cleave topic produce` stored other values than it was given](bugs/produce-changes-values.md) | fixed |
| [During a move, a tenant that was under its quota of topics was refused](bugs/quota-counts-moving-topics-twice.md) | fixed |
| [An ordinary failover stopped librdkafka's idempotent producer for good](bugs/rdkafka-dies-in-failover.md) | fixed |
| [After a move, librdkafka's next record for a topic that had been created again waited 90 s and failed](bugs/rdkafka-waits-90s-after-split.md) | fixed |
| [A disk that refused reads still counted as a whole copy](bugs/read-errors-status-0.md) | fixed |
| [The Java client's `read` could wait without a bound behind a `readAll`](bugs/read-starves-behind-bulk-read.md) | fixed |
| [While the store was away, a new owner couldn't read what earlier owners wrote](bugs/reads-need-store.md) | fixed |
| [While the store was away, records from before a restart couldn't be read](bugs/reads-need-the-store.md) | fixed |
| [A refused `cleave node accept-loss` had already given up a disk](bugs/refused-accept-loss-acts.md) | fixed |
| [One refused DescribeLogDirs stalled a node's I/O thread](bugs/refused-log-dirs-stall-node.md) | fixed |
| [A small JoinGroup wrote its member's whole assignment to the log](bugs/rejoins-rewrite-assignment.md) | fixed |
| [A producer's backlog made its token's groups lose their members](bugs/appends-expel-members.md) | fixed |
| [An abort overtook its addition, and stopped librdkafka](bugs/abort-overtakes-addition.md) | fixed |
| [kafkajs read aborted records, and skipped committed ones](bugs/kafkajs-reads-aborted-records.md) | fixed |
| [An aborted transaction's sequence numbers tore the next one](bugs/aborted-numbers-tear-the-next-transaction.md) | fixed |
| [librdkafka was told that a committed transaction was aborted](bugs/abort-confirmed-after-commit.md) | fixed |
| [Many idle groups stalled their node, and had it evicted](bugs/idle-groups-stall-node.md) | fixed |
| [A tenant's groups could write a hundred times its write rate](bugs/groups-escape-write-rate.md) | fixed |
| [The release archive grew past its limit](bugs/release-archive-too-large.md) | fixed |
| [A release that was unpacked over another ran with the libraries of both](bugs/release-unpacked-over-another.md) | fixed |
| [A running store member reloaded a damaged log, stayed trusted, and the store lost commits](bugs/reload-trusts-damaged-log.md) | fixed |
| [A late write by repair called a copy whole after its damage had been reported](bugs/repair-overwrites-damage-report.md) | fixed |
| [After a restore and then an accepted loss, batches that the restore had undone displaced later ones](bugs/undone-batches-displace-later-ones.md) | fixed |
| [The follower of a large log began its replay again and again](bugs/large-follower-starts-over.md) | fixed |
| [A move from an idle node never caught up](bugs/idle-log-cannot-be-followed.md) | fixed |
| [After an accepted loss, a topic went back to an earlier tenure of the same node](bugs/earlier-tenure-takes-salvaged-topics.md) | fixed |
| [After an accepted loss, a topic vanished although an earlier owner's log had it](bugs/lost-adoption-hides-earlier-holder.md) | fixed |
| [A paced split was cut over at once](bugs/follower-ignores-pace.md) | fixed |
| [A suspected source was told to replay its own log](bugs/suspect-replays-itself.md) | fixed |
| [One late machine among many turned the hot nodes' short timeout off everywhere](bugs/one-late-machine-slows-all.md) | fixed |
| [On a slow link, an heir's replay started again and again](bugs/replay-never-ends.md) | fixed |
| [A store member that restarted with a replaced member's old address stayed out](bugs/restart-during-member-move.md) | fixed |
| [After a restore, a topic came back empty if its former owner had made 1,024 more hand-overs](bugs/restore-after-many-hand-overs.md) | fixed |
| [A restore emptied topics whose records were whole on replaced disks](bugs/restore-after-new-disks.md) | fixed |
| [A restore deleted the table of another cluster whose root lay below its own](bugs/restore-deletes-nested-root.md) | fixed |
| [A restore didn't notice running nodes that had joined since the backup](bugs/restore-misses-new-nodes.md) | fixed |
| [After a restore, acknowledged appends went into another life of the topic](bugs/restore-mixes-topic-lives.md) | fixed |
| [After a restore, a topic's partitions expired records by settings that it didn't show](bugs/restore-mixes-topic-settings.md) | fixed |
| [A restore cut a log at a stale node's short copy, although running nodes had all of it](bugs/restore-trusts-short-copy.md) | fixed |
| [A restore brought back a shorter retention and revoked tokens](bugs/restore-undoes-settings.md) | fixed |
| [A restart waited for ever for retired nodes](bugs/retired-node-gets-ledgers.md) | fixed |
| [A node that was drained and switched off was put into new ledgers](bugs/retired-node-gets-new-ledgers.md) | fixed |
| [A store member that was replaced under the same host name still counted, and the store split into two quorums](bugs/same-name-two-quorums.md) | fixed |
| [Sarama couldn't leave a group that had moved](bugs/sarama-cannot-leave-after-move.md) | fixed |
| [Sarama still rebalanced in most planned moves of its group](bugs/sarama-heartbeat-on-new-connection.md) | fixed |
| [For 5 s after each split, Sarama's list of groups was short without an error](bugs/sarama-list-short-after-move.md) | fixed |
| [Sarama's idempotent producer reported errors for stored records after a lost answer](bugs/sarama-rebatched-retry.md) | fixed |
| [Sarama reported offset 0 for some records that it had sent again](bugs/sarama-reports-offset-zero.md) | fixed |
| [A retry of 16 KB with millions of headers ended a node](bugs/sarama-retry-kills-node.md) | fixed |
| [A coordinator with a new disk seeded a second ring in a wiped store](bugs/second-ring.md) | fixed |
| [A secure gateway forgot the cluster's nodes while it had no clients](bugs/secure-gateway-forgets-nodes.md) | fixed |
| [A healthy secure gateway refused a token's first deletion](bugs/secure-gateway-refuses-first-deletion.md) | fixed |
| [With security on, the fixes for librdkafka and for Kafka's Java client didn't apply](bugs/secure-port-forgets-software.md) | fixed |
| [Fetch sessions with long names took most of a small gateway's heap](bugs/sessions-fill-small-gateway.md) | fixed |
| [One edit of settings took effect twice](bugs/setting-applied-twice.md) | fixed |
| [After a disk was replaced, the size limit deleted the youngest records first](bugs/size-limit-after-disk-replacement.md) | fixed |
| [The size limit dropped a repaired entry ahead of an older one that made room enough](bugs/size-limit-drops-by-a-guess.md) | fixed |
| [A size limit deleted young records because reused spare files counted as full](bugs/size-limit-counts-spares.md) | fixed |
| [On full disks a size limit freed nothing](bugs/size-limit-frees-no-full-disk.md) | fixed |
| [One quiet node switched the size limit off for up to an hour](bugs/size-limit-held-up-by-quiet-log.md) | fixed |
| [A test of the size limit failed about once in sixteen runs](bugs/size-limit-test-raced.md) | fixed |
| [A slow failover made a Java group rebalance and skip records](bugs/slow-failover-skips.md) | fixed |
| [A restore took a slow old store for one that was gone](bugs/slow-old-store-called-silent.md) | fixed |
| [A slow store member silenced the alerts about the cluster](bugs/slow-store-silences-alerts.md) | fixed |
| [A store whose disks took 1.9 s for a sync never elected a leader](bugs/slow-syncs-prevent-elections.md) | fixed |
| [A commit that a source confirmed after the cutover was undone at the destination](bugs/source-confirms-after-cutover.md) | fixed |
| [A paused `cleave table accept-loss` woke and destroyed the table](bugs/stalled-new-epoch.md) | fixed |
| [A topic's earliest offset went back when its new owner couldn't reach the store](bugs/start-goes-back-after-move.md) | fixed |
| [While the store was frozen, finding a topic's start waited for it again and again](bugs/start-waits-for-store.md) | fixed |
| [A librdkafka consumer with an instance id couldn't commit for partitions that it assigned itself](bugs/static-assigner-cannot-commit.md) | fixed |
| [Static members never read added partitions](bugs/static-leader.md) | fixed |
| [A static member that restarted never read the partitions that were added meanwhile](bugs/static-member-misses-growth.md) | fixed |
| [After a move of its group, a librdkafka consumer never read the partitions that it was given](bugs/rdkafka-stalls-after-move.md) | fixed |
| [For 5 s after each split, librdkafka's list of groups was short without an error](bugs/rdkafka-list-short-after-split.md) | fixed |
| [Sarama never found its group again while the group's former node was dead](bugs/sarama-stays-at-dead-node.md) | fixed |
| [A tail that followed a quiet topic a second time skipped a new topic's first records](bugs/refollow-misses-new-topic.md) | fixed |
| [Sarama rebalanced if its group moved twice within a few seconds](bugs/sarama-rejoins-after-two-moves.md) | fixed |
| [A static leader's restart left the added partitions of another member's topic unread](bugs/static-leader-misses-others-growth.md) | fixed |
| [A tail that had had no record yet skipped a new topic's first records](bugs/quiet-tail-misses-new-topic.md) | fixed |
| [The status was 0 while all copies were on one machine](bugs/status-ignores-machines.md) | fixed |
| [The status was healthy for a second after a store member had exited](bugs/status-misses-stopped-member.md) | fixed |
| [The status said "serving" while no append could be acknowledged](bugs/status-serving-without-appends.md) | fixed |
| [A cluster that was down could lose its ports to a demo, a lab run or a test](bugs/stopped-cluster-loses-ports.md) | fixed |
| [Three smaller faults of the storage](bugs/storage-leads.md) | fixed |
| [A store that moved to addresses which overlapped its old ones never got a quorum again](bugs/store-move-never-starts.md) | fixed |
| [Strangers' logins delayed a gateway's readers and filled its log](bugs/strangers-logins-slow-gateway.md) | fixed |
| [Empty tagged fields in ListOffsets ended a small gateway](bugs/tagged-fields-kill-gateway.md) | fixed |
| [A gateway swapped two edits of one connection after a node was killed](bugs/gateway-reorders-edits.md) | fixed |
| [A ListOffsets with 64 of Cleave's tags made a gateway reconnect for 20 s](bugs/gateway-passes-tags-on.md) | fixed |
| [A gateway couldn't serve a wide ListOffsets or DeleteRecords that the nodes serve](bugs/gateway-inflates-offset-requests.md) | fixed |
| [A large tail went silent for good after a move](bugs/tail-goes-silent.md) | fixed |
| [A tenant could see when another tenant's topic was written](bugs/tenant-watches-foreign-topic.md) | fixed |
| [Searches by time stopped every fetch and heartbeat at a node](bugs/time-searches-stall-node.md) | fixed |
| [A stranger's HTTP chunks of one byte delayed the admin API](bugs/tiny-chunks-delay-admin-api.md) | fixed |
| [Tiny LZ4 batches stopped every compressed append at a node](bugs/tiny-lz4-batches-stall-appends.md) | fixed |
| [A change of a token's quota undid an overlapping change of its scope](bugs/token-limit-lost-update.md) | fixed |
| [A store with about 70,000 logs could not be checked](bugs/too-many-logs.md) | fixed |
| [One torn block at the end of the store's log made each member throw its copy aside](bugs/torn-block-wipes-store.md) | fixed |
| [librdkafka's transactional producer waited instead of failing](bugs/transactions-time-out.md) | fixed |
| [A new librdkafka's consumer never joined its group](bugs/join-lost-with-bootstrap-connection.md) | fixed |
| [Two processes with one store member's id could each be in a quorum](bugs/two-members-with-one-id.md) | fixed |
| [An undrained node stayed empty if a partition had once been moved off it](bugs/undrained-stays-empty.md) | fixed |
| [A kill while a store member wrote a snapshot made it throw its copy aside](bugs/unfinished-snapshot-wipes-store.md) | fixed |
| [Appends behind a record that is too large ended as `UNKNOWN` in a failover](bugs/unknown-behind-too-large-record.md) | fixed |
| [Large responses that nobody read ended a node](bugs/unread-answers-kill-node.md) | fixed |
| [Lists of topics that their clients didn't read held up everybody's lists](bugs/unread-lists-delay-others.md) | fixed |
| [Batches that stock readers can't parse were stored](bugs/unreadable-batches.md) | fixed |
| [A file that a node couldn't even look at still counted as a whole copy](bugs/unreadable-disk-status-0.md) | fixed |
| [Three more kinds of compressed batch were stored although librdkafka can't read them](bugs/unreadable-frames-remain.md) | fixed |
| [A paced split seemed to stand still](bugs/paced-split-seems-to-stand-still.md) | fixed |
| [The test of rolling upgrades didn't wait for the status, although it meant to](bugs/upgrade-test-never-waited.md) | fixed |
| [Ring versions could repeat after a restore](bugs/versions-repeat-after-restore.md) | fixed |
| [A tenant's waiting fetches kept every larger append out of a node](bugs/waiting-fetches-stall-appends.md) | fixed |
| [One fetch from a tenant that may only read ended a small gateway](bugs/wide-fetches-kill-gateway.md) | fixed |
| [Very wide fetches made a node's threads wait for its collector](bugs/wide-fetches-outrun-collector.md) | fixed |
| [Small CreatePartitions requests had a node evicted](bugs/wide-questions-evict-node.md) | fixed |
| [The name of a token that had left the tokens file couldn't be used again](bugs/withdrawn-token-keeps-its-name.md) | fixed |
| [A token stayed valid after it left the tokens file, if it had ever been limited](bugs/withdrawn-token-stays-valid.md) | fixed |
| [A bookie that was behind its writer fell further behind](bugs/lagging-bookie-keeps-stored-bytes.md) | fixed |
| [A node with another BookKeeper's URI acknowledged records that nobody could read](bugs/wrong-bookkeeper.md) | fixed |
| [A tenant's tiny zstd batches stalled another tenant's compressed appends for 10 s](bugs/zstd-windows-stall-appends.md) | fixed |
| [The upgrade from 5ad369d emptied every topic that had `retention.bytes=-1`](bugs/upgrade-empties-topics.md) | fixed |
| [A mirrored carrier wrote old records into the second site's members](bugs/carrier-garbles-second-site.md) | fixed |
| [`cleave topic consume --group G --from latest` skipped records between its runs](bugs/consume-from-latest-skips.md) | fixed |
| [One feed stopped all copying to a second site](bugs/feed-stops-second-site.md) | fixed |
| [`cleave topic consume --follow` left out partitions that were added later](bugs/follow-misses-new-partitions.md) | fixed |
| [One record of 1 MiB stopped all copying to a second site](bugs/large-record-stops-second-site.md) | fixed |
| [A group that was moved by the documented steps skipped records](bugs/migrated-group-skips.md) | fixed |
| [A power loss soon after `cleave keys` emptied the files that it had written](bugs/power-loss-empties-keys.md) | fixed |
| [A read from the earliest offset skipped the first records of a topic that was made anew](bugs/readall-skips-new-topics-start.md) | fixed |
| [`cleave topic consume` into a slow pipe failed at the first move](bugs/slow-pipe-fails-consume.md) | fixed |
| [A position in a deleted topic was called expired](bugs/stale-position-called-expired.md) | fixed |
| [A handler that threw an Error left reads unanswered for good](bugs/throwing-handler-hangs-reads.md) | fixed |
| [After an accepted loss, kept topics stayed unreadable and unnamed](bugs/accepted-loss-stalls-kept-topics.md) | fixed |
| [After an accepted loss, one kill lost records that were acknowledged later](bugs/accepted-loss-takes-later-records.md) | fixed |
| [Accepting the loss of two disks gave up a third](bugs/accepted-loss-takes-third-disk.md) | fixed |
| [A backup held expiry back while the status was healthy](bugs/backup-holds-expiry-silently.md) | fixed |
| [A number of partitions that no ring can have didn't stop the start](bugs/bad-partition-count-starts.md) | fixed |
| [One unreadable block kept a node from starting](bugs/bad-sector-stops-every-start.md) | fixed |
| [One large commit ended its node, and each repeat the next owner](bugs/big-commit-kills-node.md) | fixed |
| [A group within its limits ended every node, also after a full restart](bugs/big-group-kills-every-node.md) | fixed |
| [`--without-absent-owners` cost healthy owners' topics their records](bugs/busy-table-skips-the-gate.md) | fixed |
| [A carrier's append time didn't reach its members](bugs/carrier-append-time-differs.md) | fixed |
| [After an accepted loss a carrier acknowledged records and dropped them](bugs/carrier-confirms-after-loss.md) | fixed |
| [A carrier acknowledged records that it had given up delivering](bugs/carrier-confirms-undelivered.md) | fixed |
| [A tenant wrote hundreds of times its rate through a carrier](bugs/carrier-multiplies-write-rate.md) | fixed |
| [A carrier that waited held up a gateway's other clients](bugs/carrier-stalls-gateway-clients.md) | fixed |
| [Compaction kept Sarama's retry from ever being decided](bugs/compaction-kills-sarama.md) | fixed |
| [A deletion or a trim just after a feed's declaration kept records out of it](bugs/deletion-overtakes-new-feed.md) | fixed |
| [A waiting deletion destroyed unfed records while a lost partition of the feed was made anew](bugs/deletion-slips-past-mended-feed.md) | fixed |
| [A batch without records stopped three clients](bugs/empty-batch-stops-readers.md) | fixed |
| [Applications that made sure that their topics exist ended a node](bugs/ensuring-topics-kills-node.md) | fixed |
| [A failover ended the wait that keeps rewritten records' old copies](bugs/failover-cuts-backups-wait.md) | fixed |
| [A node forgot how far behind a feed was](bugs/feed-backlog-is-forgotten.md) | fixed |
| [A feed repeated records after reclaiming and a failover](bugs/feed-repeats-after-reclaiming.md) | fixed |
| [Old records that expired before a new feed had copied them got no notice](bugs/feed-skips-expired-backlog.md) | fixed |
| [On full disks a feed's member couldn't be deleted](bugs/full-disks-keep-fed-member.md) | fixed |
| [An ordinary large batch ended a node that had a large group](bugs/full-group-and-large-batch.md) | fixed |
| [When an owner failed, a gateway stored a connection's later batches ahead of an earlier one](bugs/gateway-reorders-in-failover.md) | fixed |
| [A move from a slow node made producers behind a gateway or a home store records twice](bugs/gateway-gives-up-on-slow-source.md) | fixed |
| [A gateway's own repeat undid another client's commit](bugs/gateway-repeat-undoes-commit.md) | fixed |
| [Adding partitions to a carrier reordered its members' records](bugs/grown-carrier-reorders.md) | fixed |
| [A record of nearly 16 MiB and a failover stopped a feed](bugs/huge-record-wedges-feed.md) | fixed |
| [Small deletions of records that deleted nothing ended a node](bugs/idle-deletions-kill-node.md) | fixed |
| [A split made kafkajs report records as sent that were in no topic](bugs/kafkajs-send-vanishes.md) | fixed |
| [A split made a kafkajs consumer rejoin and skip records](bugs/kafkajs-skips-after-split.md) | fixed |
| [Under a size limit, a longer retention deleted a long-lived topic's records unasked](bugs/longer-retention-deletes-records.md) | fixed |
| [After an accepted loss a carrier's partition took no append again](bugs/lost-batch-stops-carrier.md) | fixed |
| [A lost carrier came back as an ordinary topic](bugs/lost-carrier-becomes-a-topic.md) | fixed |
| [A lost node of an index took records that had sound copies](bugs/lost-index-takes-whole-records.md) | fixed |
| [A feed waited for ever for a member's lost archive](bugs/lost-member-never-deleted.md) | fixed |
| [A member refused every new carrier after 4,096 streams](bugs/member-refuses-carrier-for-good.md) | fixed |
| [Three nodes founded with 65,536 partitions evicted each other](bugs/most-partitions-kill-nodes.md) | fixed |
| [After a move of the store, the cluster reclaimed what the newest backup needed](bugs/moved-store-forgets-backup.md) | fixed |
| [After an accepted loss, a cluster without kept topics shortened its reclaim age](bugs/new-epoch-starts-early-reclaim.md) | fixed |
| [A new feed served values that compaction had removed](bugs/new-feed-revives-compacted-values.md) | fixed |
| [The newest backup could lose rewritten records of any age](bugs/newest-backup-loses-kept-records.md) | fixed |
| [One OffsetDelete within its limit ended its node](bugs/offset-deletion-kills-node.md) | fixed |
| [One acceptance silenced a writer's report of any later loss](bugs/old-acceptance-hides-later-loss.md) | fixed |
| [`cleave topic produce` left holes and named a wrong count](bugs/produce-leaves-holes.md) | fixed |
| [Messages that waited for the peers' thread were bounded only in number](bugs/queued-messages-unbounded.md) | fixed |
| [Setting a reclaim age spent the reserve for failovers](bugs/reclaim-age-spends-failover-memory.md) | fixed |
| [A feed got every record again after another family had covered its members](bugs/redeclared-feed-repeats.md) | fixed |
| [A refused `cleave family add --feed` left its topic behind](bugs/refused-family-leaves-feed.md) | fixed |
| [Refused requests about missing groups filled a node's heap for a day](bugs/refused-requests-fill-heap.md) | fixed |
| [librdkafka under another name stopped for good after its topic was made anew and moved](bugs/renamed-rdkafka-dies-of-deletion.md) | fixed |
| [After a move, librdkafka under another name didn't read its new partitions](bugs/renamed-rdkafka-stalls-after-move.md) | fixed |
| [librdkafka under another name had confirmed commits undone by a kill](bugs/renamed-rdkafka-undoes-commits.md) | fixed |
| [A restore ended a feed that was newer than the backup](bugs/restore-ends-feed-silently.md) | fixed |
| [A restore's forecast called ordinary topics safe, and they lost everything](bugs/restore-understates-risk.md) | fixed |
| [After the restore of an old backup, no command made the cluster serve](bugs/restored-partitions-never-served.md) | fixed |
| [A family that was declared again copied deleted records](bugs/resumed-feed-revives-deleted-records.md) | fixed |
| [The forecast of a shorter retention said that compacted topics lose nothing](bugs/retention-warning-spares-compacted.md) | fixed |
| [After a rewrite a feed passed over lost records without a notice](bugs/rewrite-hides-loss-from-feed.md) | fixed |
| [Idle Sarama groups rebalanced in planned moves](bugs/sarama-rejoins-in-planned-move.md) | fixed |
| [A slow clock hid the report of records that a restore had passed over](bugs/slow-clock-hides-loss.md) | fixed |
| [A commit that waited for a slow owner erased a later one](bugs/slow-commit-erases-offset.md) | fixed |
| [A commit that was sent to an evicted node's stand-in undid a rewind](bugs/stand-in-takes-held-commit.md) | fixed |
| [A tenant's producers took every node's memory, and the reserve for failovers](bugs/tenant-fills-topic-memory.md) | fixed |
| [A token file with a second line was printed in a stack trace](bugs/token-file-is-printed.md) | fixed |
| [A trim took archived records from a feed](bugs/trim-takes-archived-from-feed.md) | fixed |
| [Validating a compacted topic turned the gate on for good](bugs/validation-gates-expiry.md) | fixed |
| [A wide feed on well-compressed members ran nodes out of memory](bugs/wide-feed-exhausts-heaps.md) | fixed |
| [A token that had ended went on limiting topics](bugs/ended-token-keeps-its-quota.md) | fixed |
| [After a restore, ledgers that had expired kept ordinary topics from being read](bugs/expired-ledger-blocks-readers.md) | fixed |
| [A first backup that failed stopped all expiry](bugs/failed-backup-stops-expiry.md) | fixed |
| [Moving the store lost BookKeeper's metadata](bugs/moved-store-strands-bookkeeper.md) | partly fixed |
| [Each change of owner made the records of a topic without settings young again](bugs/moves-reset-record-ages.md) | fixed |
| [A lookup by time skipped archived records that Sarama had written under 5ad369d](bugs/old-records-missed-by-time.md) | fixed |
| [A restore undid part of a bulk change of tokens](bugs/restore-widens-tokens.md) | fixed |
| [Another cluster at a retired node's address blocked backups and restores](bugs/retired-address-blocks-restore.md) | fixed |
| [A ledger whose number was used again could never be closed](bugs/reused-ledger-never-closes.md) | fixed |
| [Revoked tokens worked until a new epoch's first commit](bugs/revoked-token-returns-after-restore.md) | fixed |
| [Streams and Connect shut down if they started while a topic had no owner](bugs/streams-dies-at-start.md) | fixed |
| [A wrong clock released what the newest backup needed](bugs/wrong-clock-spoils-backup.md) | fixed |
| [A node whose gossip was always late expired nothing](bugs/late-gossip-stops-expiry.md) | fixed |
| [A new feed skipped a compacted member's later records](bugs/new-feed-skips-compacted-records.md) | fixed |
| [A salvaged member's new records missed its feed](bugs/salvaged-member-skips-feed.md) | fixed |
| [Files as people save them were misread](bugs/comment-becomes-a-zone.md) | fixed |
| [Restarts in waves kept a stuck split open beyond its 210 s](bugs/waves-of-restarts-outlast-the-bound.md) | fixed |
| [Three commands took a mistake without a clear word](bugs/commands-hide-mistakes.md) | fixed |
| [A list of revocations in a joined file could be passed over](bugs/joined-revocations-are-dropped.md) | fixed |
| [The console did other things than it showed](bugs/console-does-other-than-shown.md) | fixed |
| [Deleting a topic fired the alert for lost records](bugs/deleted-topic-alerts-loss.md) | fixed |
| [The status counted a drained zone](bugs/drained-zone-still-counts.md) | fixed |
| [A feed was confirmed while an evicted owner still served without knowing of it](bugs/evicted-owner-deletes-before-feed.md) | fixed |
| [An old record without a key stopped the copying to a second site](bugs/keyless-record-stops-second-site.md) | fixed |
| [Slow answers stopped carriers and feeds for good](bugs/slow-answers-stop-carrier-and-feed.md) | fixed |
| [Watching the cluster counted as load](bugs/watching-counts-as-load.md) | fixed |
| [The rebalancer moved a wide split's children back](bugs/wide-split-is-moved-back.md) | fixed |
| [The status missed a zone with the store's quorum, and a node without a zone](bugs/zones-go-unnoticed.md) | fixed |
| [One topic's backlog held up new records in a consumer's other topics](bugs/backlog-starves-quiet-topics.md) | partly fixed |
| [On BookKeeper, readers behind a slow link flooded it with repeats](bugs/bookkeeper-reads-flood-link.md) | fixed |
| [Readers behind a full link between nodes got storage errors from sound copies](bugs/bulk-link-collapses.md) | fixed |
| [At a gateway, a carrier that waited delayed its token's other carriers](bugs/carriers-share-a-connection.md) | fixed |
| [Cleave's client and gateways gave up large requests on a slow link](bugs/client-gives-up-slow-uploads.md) | fixed |
| [One `read` of a compressed topic gave 408 MB](bugs/compressed-read-is-unbounded.md) | fixed |
| [`cleave topic consume` failed halfway under its token's read rate](bugs/consume-fails-under-read-rate.md) | fixed |
| [Many consumers on a slow link got nothing](bugs/crowded-link-reads-nothing.md) | fixed |
| [A retry is stored twice once its topic has forgotten the producer](bugs/forgotten-producer-stores-twice.md) | fixed |
| [A topic's description lacked `message.timestamp.after.max.ms`](bugs/description-lacks-timestamp-limit.md) | fixed |
| [A growth through a gateway got `INVALID_PARTITIONS` during a kill](bugs/repeated-growth-is-refused.md) | settled |
| [One record stamped in the wrong unit spoilt every search by time](bugs/future-timestamp.md) | fixed |
| [A gateway's response exceeded a `max_bytes` that had just been lowered](bugs/gateway-exceeds-lowered-limit.md) | fixed |
| [A large batch was never delivered while the reader's other partitions were busy](bugs/large-batch-starves.md) | fixed |
| [librdkafka couldn't describe a large group](bugs/large-group-not-described.md) | fixed |
| [A direct list of a few hundred thousand groups always failed](bugs/many-groups-never-listed.md) | fixed |
| [A group's description lost client ids and subscriptions](bugs/members-lose-their-names.md) | fixed |
| [A reader that was 6 MB behind waited for `fetch.min.bytes` of 100 KB](bugs/min-bytes-throttles.md) | fixed |
| [On Java 25, a node with many topics collected garbage without rest](bugs/newer-java-collects-without-rest.md) | fixed |
| [A run of refused records made Cleave's client time out the sound appends behind it](bugs/refusals-time-out-sound-appends.md) | fixed |
| [After one restart of its home, Sarama got no starting points](bugs/sarama-skips-after-home-change.md) | fixed |
| [After an outage of over 20 s, a gateway stored a plain producer's later batches first](bugs/gateway-reorders-in-outage.md) | fixed |
| [A gateway led kafka-python to another cluster](bugs/tier-leads-to-other-cluster.md) | fixed |
| [A gateway that was cut off from the nodes kept its clients](bugs/cut-gateway-keeps-clients.md) | fixed |
| [A former owner passed a batch with a gap on for ever](bugs/passed-batch-repeats-for-ever.md) | fixed |
| [A gateway rejected the id that it had shown a client](bugs/gateway-rejects-its-own-id.md) | fixed |
| [After a node's restart, aiokafka never read its partitions again](bugs/aiokafka-stays-at-stand-in.md) | fixed |
| [During an upgrade from af9bb1b, a gateway could replace Sarama's commit with no offset](bugs/told-ends-replace-a-commit.md) | fixed |
| [One failed lookup of subscriptions cost other clients their list of topics](bugs/failed-lookup-refuses-other-lists.md) | fixed |
| [Other producers' refusals kept a moved partition's leader from being named](bugs/twins-withhold-a-leader.md) | fixed |
| [Many producers on a slow link had nothing stored](bugs/slow-senders-store-nothing.md) | fixed |
| [A node without a table refused valid settings for good](bugs/starting-node-refuses-valid-settings.md) | fixed |
| [One tenant could take all of a gateway's connections](bugs/tenant-takes-gateways-connections.md) | fixed |
| [A stranger's TLS handshakes could hold up appends](bugs/tls-hellos-hold-up-appends.md) | fixed |
| [`compression.type` was ignored, which crashed a consumer that relied on it](bugs/topic-codec-is-ignored.md) | fixed |
| [Rot under a small entry in the page cache was noticed, but not repaired](bugs/cached-rot-never-repaired.md) | fixed |
| [Deleting the last kept topic spoiled the newest backup](bugs/deleted-kept-topic-spoils-backup.md) | fixed |
| [A deleted record was never erased if a later record of its batch lived on](bugs/deleted-record-is-rewritten.md) | fixed |
| [Full disks never expired anything if the kept records were spread over many small topics](bugs/full-disks-never-expire.md) | fixed |
| [One well-compressed batch kept a deleted value, and all later tombstones](bugs/grown-batch-stops-compaction.md) | fixed |
| [A feed's leftover archive made the size limit take other topics' new records](bugs/lapsed-feed-starves-topics.md) | fixed |
| [Under a reclaim age, a topic's first `retention.ms` deleted its older records at once](bugs/first-retention-deletes-at-once.md) | fixed |
| [A log that began with two zones down needed both of them](bugs/second-zone-forgets-standby.md) | fixed |
| [After the loss of two zones, a restarted store member waits for the other one](bugs/restarted-member-waits-for-second-zone.md) | open |
| [A restarted node could end because its own port was in use](bugs/restarted-node-meets-its-own-port.md) | fixed |
| [If the last zone restarts too, its logs wait for the zone that failed second](bugs/restarted-last-zone-waits.md) | open |
| [Machines that were all a little late were emptied in turn](bugs/crowded-machines-emptied-in-turn.md) | fixed |
| [A producer that never retries had its records stored out of order after a cut](bugs/plain-batch-outlasts-eviction.md) | partly fixed |
| [After a zone's loss, heirs asked that zone first for a third of each log](bugs/heirs-ask-the-lost-zone.md) | partly fixed |
| [Nodes that were added to a full cluster filled with copies whose originals were never freed](bugs/new-disks-fill-with-duplicates.md) | fixed |
| [Two checks for an older store had become weaker](bugs/older-store-passes-weaker-checks.md) | fixed |
| [A partition could hold several times its `retention.bytes`](bugs/partition-exceeds-retention-bytes.md) | fixed |
| [Setting a reclaim age gave every stored record a whole new retention](bugs/reclaim-age-restarts-retention.md) | fixed |
| [Whole records just before lost ones couldn't be fetched](bugs/records-before-a-gap-unreadable.md) | fixed |
| [A size limit could take the checkpoint that the newest backup needs](bugs/size-limit-takes-backups-checkpoint.md) | fixed |
| [A stock ZooKeeper could hide a ledger's new bookies from its closer](bugs/stock-zookeeper-hides-new-bookies.md) | fixed |
| [Records that `cleave topic undelete` gave back never reached the feed](bugs/undeleted-records-miss-feed.md) | fixed |
| [With a zone down, one hung disk had healthy nodes evicted](bugs/zone-down-hung-disk-evicts-healthy.md) | fixed |
| [With a zone down, a log stayed on its writer's own disk after a neighbour's pause](bugs/zone-down-log-stays-on-own-disk.md) | fixed |
| [A waiting carrier held up other families' carriers](bugs/carrier-stalls-other-carriers.md) | fixed |
| [A carrier that moved while its heir was reading could leave a batch out of its member](bugs/heir-delivers-past-dropped-batch.md) | fixed |
| [An exception in a task or a callback leaves work undone in silence](bugs/kb16-swallowed-exceptions.md) | fixed |
| [After an accepted loss, a node that had a lost ledger couldn't be drained](bugs/drain-never-ends-after-loss.md) | fixed |
| [After an accepted loss, records were given up that an absent node still had](bugs/absent-node-loses-last-copy.md) | fixed |
| [After an accepted loss, a restore hid the records that were left](bugs/restore-hides-records-between-holes.md) | fixed |
| [After a restore, disks filled in spite of the size limit](bugs/restore-fills-limited-disks.md) | open |
| [A pause or restart of a drained node gave up the last copies](bugs/drained-copy-is-given-up.md) | fixed |
| [Passing read errors on the last disk gave up its records](bugs/read-errors-give-up-copy.md) | fixed |
| [Repair of a long ledger undid the acceptance of its loss](bugs/repair-undoes-accepted-loss.md) | fixed |
| [`cleave table accept-loss` ended the store that it was writing to](bugs/accept-loss-stops-its-own-store.md) | fixed |
| [After a restore, a topic that was once kept couldn't be read from its start](bugs/restore-blocks-lapsed-readers.md) | fixed |
| [After a restore under a size limit, the status kept failing](bugs/restore-leaves-status-failing.md) | fixed |
| [On BookKeeper, nothing was served after the restore of an old backup](bugs/old-backup-strands-bookkeeper.md) | fixed |
| [A restore brought a long-lived topic under the size limit](bugs/restore-exposes-long-lived-topic.md) | fixed |
| [A compacted topic's lost catalogue took blocks that had sound copies](bugs/lost-catalogue-takes-whole-blocks.md) | fixed |
| [The steps for a migration and a second site still lost or skipped records](bugs/mirror-steps-miss-cases.md) | fixed |
| [A new feed filled slow links with repeated offers](bugs/new-feed-jams-limited-links.md) | fixed |
| [Cleave's client held other topics' appends behind a waiting carrier](bugs/own-client-waits-behind-carrier.md) | fixed |
| [A batch could be called out of order while the one before it was still being retried](bugs/passing-gap-called-out-of-order.md) | fixed |
| [A leader with a pattern assigned nobody an unlisted topic that another member named](bugs/pattern-leader-drops-unlisted-topic.md) | fixed |
| [A rewrite after a loss could make a kept topic unreadable](bugs/rewrite-lists-lost-catalogue.md) | fixed |
| [Coordinators stayed with a silent store member, although they had hung up on it](bugs/session-stays-with-silent-member.md) | fixed |
| [A topic was never created or deleted if a node's answers took over a second](bugs/slow-answers-stop-topic-changes.md) | fixed |
| [One missing receipt stopped every feed on a node](bugs/unreceipted-member-stops-other-feeds.md) | fixed |
| [Stuck feeds could stop a healthy one](bugs/stuck-feeds-stop-others.md) | fixed |
| [A member that could be read again sat out while its feed was idle](bugs/readable-member-sits-out.md) | fixed |
| [One connection's commits for many topics grew dearer](bugs/commits-grow-dearer.md) | fixed |
| [A split was aborted while its source was returning from a full restart](bugs/late-machines-abort-a-split.md) | fixed |
| [`cleave mirror copy` left a removed setting on the copy](bugs/mirror-copy-keeps-removed-setting.md) | fixed |
| [A copy that was deleted during `cleave mirror copy` lacked its beginning for good](bugs/mirror-copy-skips-after-deletion.md) | fixed |
| [A node that wrote nothing didn't learn that the disks were full](bugs/idle-node-misses-full-disks.md) | fixed |
| [kafka-python dropped an unlisted topic when it listed all topics](bugs/python-drops-unlisted-member.md) | partly fixed |
| [Kafka Streams with a pattern couldn't use unlisted topics](bugs/streams-pattern-misses-unlisted.md) | partly fixed |
| [What a client repeated while the disks were full was forgotten, so its held copy acted later](bugs/full-disks-forget-repeats.md) | fixed |
| [With security, aiokafka still stayed at a stand-in](bugs/secure-aiokafka-stays-at-stand-in.md) | fixed |
| [On full disks, Spring's and kafkajs's groups stopped reading](bugs/full-disks-stop-groups.md) | partly fixed |
| [A failed TLS handshake ended a store member that had just started](bugs/failed-handshake-ends-store.md) | fixed |
| [Members lost their records at the cluster's retention, whatever their carrier's](bugs/members-ignore-carriers-retention.md) | fixed |
| [A topic that couldn't be secured served records beyond its retention](bugs/unsecured-topic-outlasts-retention.md) | fixed |
| [Kafka's tools showed three replicas in sync while records were short of copies](bugs/replicas-always-in-sync.md) | fixed |
| [A store member with an empty disk waited for ever](bugs/empty-member-ignores-the-others.md) | fixed |
| [A librdkafka transaction neither ended nor failed](bugs/rdkafka-stops-looking-for-coordinator.md) | fixed |
| [Deleted records reached clients](bugs/deleted-records-reach-clients.md) | fixed |
| [After a move and a failover, a held request could undo a later one](bugs/heir-forgets-earlier-changes.md) | fixed |
| [A group that kept moving never lost a dead member](bugs/moving-group-keeps-dead-member.md) | fixed |
| [In a quiet cluster with backups, the objects of deleted records were never deleted](bugs/objects-await-a-commit.md) | fixed |
| [The removal of a log delayed a node's reports of other damage by a second](bugs/removed-log-delays-damage-report.md) | fixed |
