#!/usr/bin/env bash
# Rehearses each scenario in checker/scenarios, watches the replicas meanwhile,
# starts them all again from their disks, and checks the whole record.
#
#   checker/run.sh [SCENARIO.json...]
#
# SEED replaces the scenarios' seeds, OUT is where the records are kept, and
# REFERENDUM is a binary to use in place of a fresh build.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
out=${OUT:-$(mktemp -d)}
mkdir -p "$out"
[ $# -gt 0 ] || set -- "$root"/checker/scenarios/*.json

checker=$out/checker referendum=${REFERENDUM:-$out/referendum}
go build -C "$root" -o "$checker" ./checker
[ -n "${REFERENDUM:-}" ] || go build -C "$root" -o "$referendum" ./cmd/referendum

stop_jobs() {
	local running
	running=$(jobs -pr)
	# shellcheck disable=SC2086 # one word for each process
	[ -z "$running" ] || kill $running 2>/dev/null || true
	wait
}
trap stop_jobs EXIT

# confine DIR PID puts all replicas of an office called TIGHT on one core, so that
# a few cores of voters can overload it. A replica is known by its open log.
confine() {
	local core process
	[ -d "$1/replicas/TIGHT.0" ] || return 0
	core=$(taskset -cp $$ | grep -o '[0-9]*$')
	for process in $(pgrep -P "$2"); do
		if readlink /proc/"$process"/fd/* | grep '/replicas/TIGHT\.[0-9]/data/log$' >/dev/null; then
			taskset -acp "$core" "$process" >/dev/null
		fi
	done
}

# rehearse SCENARIO DIR leaves a history, an archive and the watched answers.
rehearse() {
	"$referendum" rehearse "$1" --dir "$2" --archive "$2/archive" ${SEED:+--seed "$SEED"} >"$2.rehearsal" 2>&1 &
	local rehearsal=$! status=0
	until [ -s "$2/history.jsonl" ] || ! kill -0 $rehearsal 2>/dev/null; do sleep 0.2; done
	confine "$2" $rehearsal
	"$checker" watch "$2" &
	wait $rehearsal || status=$?
	stop_jobs
	return $status
}

# recheck DIR checks the record while every replica runs again, even those
# that were dead at the end, which must all give the same totals and proofs.
recheck() {
	local replica status=0
	for replica in "$1"/replicas/*/; do
		"$referendum" serve "$replica" >>"${replica%/}.again.log" 2>&1 &
	done
	"$checker" watch "$1" --for 8s
	"$checker" check "$1" --live >"$1.check" 2>&1 || status=$?
	stop_jobs
	return $status
}

failed=0
for scenario; do
	dir=$out/$(basename "$scenario" .json)${SEED:+.$SEED}
	rm -rf "$dir"
	rehearse "$scenario" "$dir" || { echo "The rehearsal failed: see $dir.rehearsal"; failed=1; }
	recheck "$dir" || failed=1
	echo "== $dir"
	grep -v ' 0 broken$' "$dir.check"
done
exit $failed
