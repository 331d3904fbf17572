#!/bin/bash
# collect.sh DISK RESULTS: adds the digest of a machine's voters, or its replicas' logs, to its results.
disk=$1 results=$2 here=$(dirname "$0")
if compgen -G "$disk/run/replicas/*.log" >/dev/null; then
	(cd "$disk/run/replicas" && grep -H '' ./*.log) | sed 's|^\./||; s|\.log:| |' >"$results/replicas.log"
else
	python3 "$here/digest.py" "$disk/run/history.jsonl" >"$results/digest.json"
fi
