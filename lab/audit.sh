#!/bin/sh
# Audits the promises under random faults: lab/audit.sh SECONDS SEED...
# Each seed gets a cluster of its own, side by side, and wants about six cores. See journal/audit.md.
# With ENGINE=bookkeeper it runs on stock bookies.
set -eu
[ $# -ge 2 ] || { echo "usage: lab/audit.sh SECONDS SEED..." >&2; exit 2; }
cd "$(dirname "$0")/.."
seconds=$1
shift
mvn -q -B -Dquick -DskipTests -pl lab -am package
lab=$(ls lab/target/cleave-lab-*.jar)
runs=$(mktemp -d "${TMPDIR:-/tmp}/audit.XXXXXX")
echo "logs are in $runs"
# With libfaketime, each server's wall clock is off by what the file "clock" in its folder says.
for library in /usr/lib/*/faketime/libfaketimeMT.so.1; do
    if [ -e "$library" ]; then
        clocks="LD_PRELOAD=$library FAKETIME_TIMESTAMP_FILE=clock FAKETIME_CACHE_DURATION=1 NO_FAKE_STAT=1"
        clocks="$clocks FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0"
    fi
done
for seed; do
    # shellcheck disable=SC2086 # the variables are meant to be split into words
    env ${clocks:-} java -Xmx3g -cp "lab/target/test-classes:$lab:lab/target/lib/*" io.cleave.lab.audit.Audit \
        "$runs/$seed" "$seed" "$seconds" "${ENGINE:-builtin}" >"$runs/$seed.txt" 2>"$runs/$seed-clients.log" &
done
wait
failed=0
for seed; do
    sed -n '/^appends:/,$p' "$runs/$seed.txt"
    grep -q "^seed $seed: PASSED" "$runs/$seed.txt" || failed=1
done
exit $failed
