#!/usr/bin/env bash
# Audits compacted and long-lived topics under faults: lab/kept-audit.sh SECONDS SEED [EPISODE,...]
# The episodes are played in turn, while partitions are split, moved and merged:
#   strike   a node is killed, paused or cut off      faults   one of lab/audit.sh's ordinary episodes
#   restart  everything is killed                     damage   a node's files are damaged
#   full     most disks fill up                       move     the store is moved
#   restore  the store is lost, and restored          calm     nothing fails
#   lengthen the retention is longer for a while
# It takes two minutes more than SECONDS, and wants about four cores. See journal/audit.md.
set -euo pipefail
[[ $# = [23] ]] || { echo "usage: lab/kept-audit.sh SECONDS SEED [EPISODE,...]" >&2; exit 2; }
cd "$(dirname "$0")/.."
mvn -q -B -Dquick -DskipTests -pl lab -am package
run=$(mktemp -d "${TMPDIR:-/tmp}/kept.XXXXXX")
echo "logs are in $run"
java -Xmx3g -cp "lab/target/test-classes:lab/target/*:lab/target/lib/*" io.cleave.lab.audit.KeptAudit \
  "$run/cluster" "$2" "$1" "${3:-strike,faults,full,lengthen,strike,restore,faults,damage,move,restart}" \
  2>"$run/clients.log" | tee "$run/output.txt"
