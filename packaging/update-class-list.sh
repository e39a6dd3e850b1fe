#!/usr/bin/env bash
# Rewrites packaging/rowship.classlist, from which bin/rowship creates its class-data archive, with
# the classes and lambdas that agents load in a small benchmark. An outdated list only costs start
# time. Run it before a release and after upgrading a library, with the oldest supported JDK.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
directory=$(mktemp -d)
chmod 755 "$directory"
trap '"$root/bin/rowship" cluster down --directory "$directory/cluster"; rm -rf "$directory"' EXIT
options=(-Xshare:off "-XX:DumpLoadedClassList=$directory/%p.classlist")

"$root/bin/rowship" bench --offices 4 --rows 20000 --rate 200 --live-duration 3s --keep \
  --directory "$directory/cluster" "${options[@]/#/--agent-java-option=}"
ROWSHIP_JAVA_OPTIONS=${options[*]} "$root/bin/rowship" status --directory "$directory/cluster"
# Sorting and dropping the IDs keeps the differences between two runs small.
sed -E '/^#/d; s/ id: [0-9]+$//' "$directory"/*.classlist | LC_ALL=C sort -u >"$directory/sorted"
{
  grep -v '^@' "$directory/sorted"
  grep '^@' "$directory/sorted"
} >"$root/packaging/rowship.classlist"
