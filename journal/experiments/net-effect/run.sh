#!/usr/bin/env bash
# Usage: run.sh HardCases, or run.sh NetEffectModel|CodecModel FILE CHANNEL. Run bin/rowship once first, to build the jar.
# FILE is a head office's log after "rowship bench --keep":
#   psql -Atc "SELECT lane, encode(encoded, 'hex') FROM rowship.segment ORDER BY lane, position"
set -euo pipefail
directory=$(dirname "$0")
class_path="$directory/../../../target/rowship.jar:$directory/../../../target/lib/*"
classes=$(mktemp -d)
trap 'rm -r "$classes"' EXIT
javac -cp "$class_path" -d "$classes" "$directory"/*.java
java -cp "$classes:$class_path" "org.rowship.core.codec.$1" "${@:2}"
