#!/usr/bin/env bash
# Audits one feature under faults: lab/episodes.sh kept|transactions|family|feed|retention SECONDS SEED [EPISODE,...]
# The episodes are played in turn, each at least once, while partitions are split, moved and merged:
#   strike   a node is killed, paused or cut off      faults   one of lab/audit.sh's ordinary episodes
#   restart  everything is killed                     gateway  the gateway is killed or paused
#   damage   a node's files are damaged               hang     a node's disk stops answering
#   full     most disks fill up                       shed     two full disks give copies away, under strikes
#   grow     a node is added, under strikes           move     the store is moved
#   lengthen the retention is longer for a while      keep     the retention goes from 10 s to a week
#   calm     nothing fails                            rewrite  the reclaim age becomes 10 s
#   hold     requests outlast their timeouts          power    all disks forget what isn't synced; it needs root
#   stall    the lease holder stalls in mid-split     rings    the ring changes four times a second
#   split-restart everything is killed at 60% of a split, and some then can't reach the store
#   ballast  150,000 topics are added and written to  sluggish all syncs take 120 ms more from now on
#   heirs    new owners are struck, up to four in a row, before they have rewritten what they serve
#   heirs-restart  everything is killed at that time  heirs-drain  as heirs, before and after a drained disk is emptied
#   hot      one range of the ballast gets hot        chase    its owners lose most of their CPU in turn, and then heirs
#   slow-source    its owner loses most of its CPU while a split of it is held or paced
#   restrained     so it does while the partition is pinned or the policy is off, and the lease holder is struck
# Only for seeds from 100 up, which have zones:
#   zone     one is paused, cut off or loses disks    two-zones  one is killed or paused until a second is killed
# Only for feed:
#   lag      it stands still until records expire     flood    it falls 256 MiB behind; play it after keep
#   restore  a backup is restored, and what was written since is lost; play it after keep
# Only for retention, each under a strike:
#   shorter  it becomes 10 s                          longer   it becomes a week
#   shorter-edit  it becomes 10 s while three topics get a longer one of their own
# Only for kept, which is about compacted and long-lived topics:
#   restore       the store is lost, and restored
#   heirs-restore so is a backup from before heirs were struck
#   shed-restore  so is a backup from before copies were given away; play it after keep
#   reclaim       the retention is 10 minutes, and so much is overwritten that the cluster reclaims early
#   late-restore  a backup that is older than the reclaim age is restored; play it after reclaim
#   lossy-restore so is one from before the last rewrites, and the status's advice is followed
#   grown-restore as that, but a node that was added since stays stopped until the status asks for it
#   keys          a topic gets more keys than fit into memory with CLEAVE_NODE_OPTS=-Xmx512m
# It takes two minutes more than SECONDS, and wants about four cores. See journal/audit.md.
set -euo pipefail
case ${1:-}:$# in
  kept:[34]) audit=KeptAudit usual=strike,faults,full,lengthen,strike,restore,faults,damage,move,restart ;;
  transactions:[34]) audit=TransactionAudit usual=strike,faults,gateway,strike,restart,faults ;;
  family:[34]) audit=FamilyAudit usual=strike,faults,gateway,strike,restart,faults ;;
  feed:[34]) audit=FeedAudit usual=lag,faults,keep,restore,flood ;;
  retention:[34]) audit=RetentionAudit usual=shorter,longer,shorter-edit,longer,faults ;;
  *) sed -n 's/^# //p' "$0" >&2 && exit 2 ;;
esac
cd "$(dirname "$0")/.."
mvn -q -B -Dquick -DskipTests -pl lab -am package
run=$(mktemp -d "${TMPDIR:-/tmp}/$1.XXXXXX")
echo "logs are in $run"
java -Xmx3g -cp "lab/target/test-classes:lab/target/*:lab/target/lib/*" "io.cleave.lab.audit.$audit" \
  "$run/cluster" "$3" "$2" "${4:-$usual}" 2>"$run/clients.log" | tee "$run/output.txt"
