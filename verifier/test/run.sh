#!/usr/bin/env bash
# Runs the tests under today's manifest, and then under the others that test/federation.js can make.
set -euo pipefail
cd "$(dirname "$0")"

node --test ./*.test.js
TOWN_WEIGHT=2 node --test --test-name-pattern=areas_missed decision.test.js
MANIFEST_VERSION=6 node --test {altered,blame,decision,encrypted,formats,lies,tail}.test.js
MANIFEST_VERSION=5 node --test {altered,blame,decision,encrypted,formats,lies,tail}.test.js
MANIFEST_VERSION=4 node --test {altered,blame,decision,encrypted,formats,lies,tail}.test.js
MANIFEST_VERSION=4 TOWN_WEIGHT=2 node --test --test-name-pattern=areas_missed decision.test.js
MANIFEST_VERSION=3 node --test lies.test.js tail.test.js altered.test.js plain/ballot.test.js v2/*.test.js
MANIFEST_VERSION=1 node --test lies.test.js altered.test.js plain/ballot.test.js v1/*.test.js
MANIFEST_VERSION=3 OPTION_COUNT=7 node --test plain/ballot.test.js
MANIFEST_VERSION=3 OPTION_COUNT=8 node --test plain/ballot.test.js
