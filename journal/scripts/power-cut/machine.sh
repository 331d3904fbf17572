#!/bin/bash
# machine.sh PROGRAM INDEX OPENS SEED DISK RESULTS: one machine's part. OPENS is a Unix time.
# The current folder has run.json, run.csv, roots.json and hosts. Repeat the command to start a machine again after its power cut.
program=$1 index=$2 opens=$3 seed=$4 disk=$5 results=$6 here=$(dirname "$0")
role=$(sed -n "$((index + 1))p" hosts | cut -d ' ' -f 3)
ulimit -n "$(ulimit -Hn)"
python3 "$here/sample.py" "$opens" "$results/samples.jsonl" $([ "$role" = servers ] && echo 130) &
"$program" rehearse run.json --hosts hosts --index "$index" --start "$(date -u -d "@$opens" +%FT%TZ)" --roots roots.json \
	--seed "$seed" --linger 10m --dir "$disk/run" --report "$results/$index.part" >>"$results/rehearse.log" 2>&1
echo "exit $?" >>"$results/rehearse.log"
