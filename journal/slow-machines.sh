#!/bin/bash
# Rehearses eight towns on eight pretended machines. The first two each have one link with a long queue, which
# carries SLOW packets a second from 10 s to 40 s, and USUAL otherwise. slow-machines.md has the results.
# As root: unshare -n journal/slow-machines.sh PROGRAM SLOW USUAL
set -u
program=$1 slow=$2 usual=$3 dir=$(mktemp -d)
{
	printf '%s\n' id,parent,name,electorate LV,,Lanvale, 'P001,LV,Province 1,' 'P002,LV,Province 2,'
	for i in {1..8}; do echo "M000$i,P00$((i % 2 + 1)),Town $i,8000"; done
} >"$dir/offices.csv"
# A limit that is never reached gives each replica an address of its own to dial from.
limits=$(awk -F, 'NR > 1 { printf "%s\"%s\": 1000000", (NR > 2 ? ", " : ""), $1 }' "$dir/offices.csv")
cat >"$dir/scenario.json" <<END
{
  "seed": 1, "offices": "offices.csv", "packets_per_s": {$limits}, "links_ms": {"office": 4, "federation": 20},
  "mixing": {"batch": 100, "floor": 30, "patience_s": 10, "last_call_s": 8, "overtime_s": 30},
  "referenda": [{"id": "q-lv", "district": "LV", "options": {"yes": 0.66, "no": 0.32, "blank": 0.02}, "closes_s": 68}],
  "arrivals": [[0, 110], [59.9, 110]],
  "voters": {"rtt_ms": [20, 200], "dropout": 0.02, "silent": 0.5, "return_s": [2, 10], "browsers": 0.9, "slowdown": [1, 6]}
}
END
"$program" rehearse "$dir/scenario.json" >"$dir/report" 2>&1 &
pid=$!
until grep -q 'Voting is open' "$dir/report"; do sleep 0.1 && kill -0 $pid || exit; done
mapfile -t ports < <(nft list table ip narrow | awk '/tcp sport/ { print $3 }')
mapfile -t addresses < <(nft list table ip narrow | awk '/ip saddr/ { print $3 }')
nft flush chain ip narrow input

# Every packet counts as 1,300 bytes. The queues are on the way in, since TCP would hold back for one on the way out.
rate() {
	for m in 1 2; do tc class "$1" dev ifb0 parent 1: classid 1:$m htb rate $(($2 * 1300 * 8))bit mpu 1300 burst 40k cburst 40k quantum 1300; done
}
ip link add ifb0 type ifb && ip link set ifb0 up txqueuelen 10000
tc qdisc add dev lo ingress
tc qdisc add dev ifb0 root handle 1: htb
rate add "$usual"
for m in 1 2; do tc qdisc add dev ifb0 parent 1:$m pfifo limit $((slow * 10)); done
for i in "${!ports[@]}"; do
	m=$((i % 8 + 1))
	[ $m -le 2 ] || continue
	for match in "sport ${ports[i]} 0xffff" "dport ${ports[i]} 0xffff" "src ${addresses[i]}" "dst ${addresses[i]}"; do
		tc filter add dev ifb0 parent 1: protocol ip prio 1 u32 match ip $match flowid 1:$m
		tc filter add dev lo parent ffff: protocol ip prio 1 u32 match ip $match action mirred egress redirect dev ifb0
	done
done

for ((t = 0; ; t += 5)); do
	kill -0 $pid 2>/dev/null || break
	[ $t = 10 ] && rate change "$slow"
	[ $t = 40 ] && rate change "$usual"
	echo "$t s, packets in the queues: $(tc -s class show dev ifb0 | awk '/backlog/ { printf "%d ", $3 }')"
	sleep 5
done
cat "$dir/report"
rm -r "$dir"
