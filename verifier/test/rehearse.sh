#!/usr/bin/env bash
# Builds the program and holds a vote with jammers and a failed office. The tests need both.
set -euo pipefail
cd "$(dirname "$0")/../.."

readonly out=dist/rehearsal
rm -rf "$out"
go build -o "$out/referendum" ./cmd/referendum
"$out/referendum" rehearse scenarios/gauntlet.json --archive "$out/archive" --report "$out/report.json"
