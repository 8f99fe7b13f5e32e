#!/usr/bin/env bash
# Prints the path of a built checkout: lab/build-commit.sh COMMIT|FOLDER
# A commit is built once, under lab-runs/builds. A folder must be a checkout in which `mvn package` has been run.
set -euo pipefail
[ $# -eq 1 ] || { echo "usage: lab/build-commit.sh COMMIT|FOLDER" >&2; exit 2; }
if [ -d "$1" ]; then
  [ -d "$1/lab/target/lib" ] || { echo "$1 isn't built: run 'mvn -Dquick -DskipTests package' there" >&2; exit 2; }
  cd "$1" && exec pwd
fi
cd "$(dirname "$0")/.."
commit=$(git rev-parse --verify --quiet "$1^{commit}") || { echo "$1 is neither a folder nor a commit" >&2; exit 2; }
checkout=$PWD/lab-runs/builds/$commit
if [ ! -e "$checkout/built" ]; then
  echo "building $1 in $checkout" >&2
  mkdir -p "$checkout"
  git archive "$commit" | tar -x -C "$checkout"
  (cd "$checkout" && mvn -q -B -Dquick -DskipTests package >&2)
  touch "$checkout/built"
fi
echo "$checkout"
