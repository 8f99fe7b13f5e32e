#!/bin/sh
# Shows that the log's simulation can fail: server/planted-bugs/run.sh [PATCH...]
# Each patch takes one safeguard out of a copy of the tree, and the simulation must then find a failing seed.
# A line "Test: NAME" in the patch names another simulation than the log's.
# See journal/log-simulator.md.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
[ $# -gt 0 ] || set -- "$here"/*.patch
copy=$(mktemp -d "${TMPDIR:-/tmp}/planted-bugs.XXXXXX")
trap 'rm -rf "$copy"' EXIT
git -C "$here/../.." ls-files -z | tar -C "$here/../.." --null -T - -cf - | tar -C "$copy" -xf -

missed=0
for file; do
    name=$(basename "$file" .patch)
    if ! patch -d "$copy" -p1 -fs --dry-run <"$file" >/dev/null; then
        echo "$name: the patch no longer applies"
        missed=1
        continue
    fi
    patch -d "$copy" -p1 -fs <"$file"
    test=$(sed -n 's/^Test: //p' "$file")
    mvn -f "$copy/pom.xml" -q -B -Dquick -pl server -am test \
        -Dtest="${test:-LogSimulationTest#every*}" -Dsim.seeds="${SEEDS:-20000}" >"$copy/output" 2>&1 && passed=yes || passed=
    if found=$(grep -m1 -o '[0-9]* of about [0-9]* seeds failed' "$copy/output"); then
        echo "$name: $found; first $(grep -m1 '^seed ' "$copy/output" | sed 's/java.lang.AssertionError: //' | cut -c1-140)"
    else
        echo "$name: NOT FOUND"
        [ -n "$passed" ] || tail -20 "$copy/output"
        missed=1
    fi
    patch -d "$copy" -p1 -fsR <"$file"
done
exit $missed
