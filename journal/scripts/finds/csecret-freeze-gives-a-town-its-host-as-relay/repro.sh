#!/bin/bash
# Town A says that town B, which runs its own machines, runs A's too. In the control B also names itself.
# Second case: A's own operator has the name of an office that somebody else runs, and A moves to a spare host of that operator.
B=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
freeze() {
	mkdir -p "$work/$1"/{entries,rolls} && cd "$work/$1" || return
	printf 'id,parent,name\nLV,,Lanvale\nEAST,LV,East\nWEST,LV,West\nA,EAST,Ay\nB,EAST,Bee\nC,WEST,Cee\nD,WEST,Dee\n' >tree.csv
	(echo id,name,office; for t in A B C D; do for i in $(seq 100); do echo "$t$i,P $i,$t"; done; done) >residents.csv
	$B keygen organiser
	for o in LV EAST WEST A B C D; do
		more=()
		case $o in
		?) $B roll import residents.csv --office $o --out $o/voters && cp $o/voters/roll rolls/$o ;;
		*) for k in 1 2 3; do $B keygen $o$k; more+=(--official $o$k.pub); done ;;
		esac
		name=OP_$o; [ -z "${!name}" ] || more+=(--operator "${!name}")
		$B office $o --tree tree.csv --out $o/keys --address ${o}1.example:7100,${o}2.example:7100,${o}3.example:7100 "${more[@]}" && cp $o/keys/$o.json entries
	done
	printf 'version = 4\nname = "T"\ntime_zone = "UTC"\n[small_rolls]\nonline_percent = 100\n[[referendum]]\nid = "rail"\nquestion = "Rail?"\ndistrict = "LV"\noptions = ["yes", "no"]\nopens = %s\ncloses = %s\n' \
		"$(date -u -d +1day +%FT%TZ)" "$(date -u -d +2day +%FT%TZ)" >plan.toml
	$B manifest freeze plan.toml --tree tree.csv --entries entries --rolls rolls --key organiser.key --out manifest
} >"$work/log" 2>&1
status=0
OP_A=B OP_B=${CONTROL:+B} freeze one || { tail -5 "$work/log"; exit 2; }
if $B manifest show manifest --entry entries/A.json --roll rolls/A | grep 'relay B/'; then echo "BUG: B runs A's machines, and is its relay"; status=1; fi
[ -n "$CONTROL" ] && own=alp || own=B
OP_A=$own OP_B=bay freeze two || { tail -5 "$work/log"; exit 2; }
$B init A/0 --fingerprint "$(sha256sum manifest | cut -c-32)" --secrets A/keys/replica-0.secrets --roll rolls/A >/dev/null 2>&1 || exit 2
$B amend request A/0 --address spare.example:7100 --operator $own --out request >/dev/null || { echo "BUG: A cannot move to a spare host of its own operator"; status=1; }
[ $status = 0 ] && echo ok; exit $status
