#!/usr/bin/env bash
# Upgrades a cluster of an earlier build to this checkout under load, takes it back, upgrades it again and raises the
# format level, and checks that nothing is lost: lab/upgrade.sh [COMMIT|BUILT_CHECKOUT [SEED]]
# With an even seed every node has all three roles. It takes five to nine minutes, and wants about six cores.
set -euo pipefail
[ $# -le 2 ] || { echo "usage: lab/upgrade.sh [COMMIT|BUILT_CHECKOUT [SEED]]" >&2; exit 2; }
old=$("$(dirname "$0")/build-commit.sh" "${1:-dd0c27e}")
cd "$(dirname "$0")/.."
mvn -q -B -Dquick -DskipTests -pl lab -am package
run=$(mktemp -d "${TMPDIR:-/tmp}/upgrade.XXXXXX")
echo "logs are in $run"
# Servers start many times from these, so a build in the meantime must not change them.
mkdir "$run/build"
cp -r lab/target/test-classes lab/target/lib lab/target/cleave-lab-*.jar "$run/build"
trap 'rm -r "$run/build"' EXIT
java -Xmx10g -cp "$run/build/test-classes:$run/build/*:$run/build/lib/*" io.cleave.lab.audit.UpgradeAudit \
  "$run/cluster" "$old" "${2:-1}" 2>"$run/clients.log" | tee "$run/output.txt"
