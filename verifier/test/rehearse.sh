#!/usr/bin/env bash
# Builds the program, holds a vote with jammers and a failed office, and forges votes with lodging, with classes and with a test.
# The tests need all three.
set -euo pipefail
cd "$(dirname "$0")/../.."

readonly out=dist/rehearsal
rm -rf "$out"
go build -o "$out/referendum" ./cmd/referendum
"$out/referendum" rehearse scenarios/gauntlet.json --archive "$out/archive" --report "$out/report.json"
go test ./audit -count 1 -run 'TestAuditorsAndMembersJudgeEachPool|TestWhatAnOfficeSignedBesideItsPool|TestADesksOrders|TestAnOrderThatAReplaced|TestNoListOfLateOrders|TestTheAuditOfPaper' -archives "$PWD/$out/pools"
go test ./audit -count 1 -run 'TestAuditorsHoldEachQuestionToItsElectorate|TestOnlyALetterThatWasNotAsked' -archives "$PWD/$out/classes"
go test ./audit -count 1 -run TestAuditorsKeepATestApartFromItsVote -archives "$PWD/$out/tested"
