#!/bin/bash
# Sets up the link of a machine that is used for nothing else. DEVICE carries the rehearsal's traffic.
#   link.sh count DEVICE HOSTS      counts packets by their direction and by the kind of machine at the other end
#   link.sh limit DEVICE PACKETS    lets that many pass a second, in both directions together, behind a queue of one second; 0 lifts it
#   link.sh cut DEVICE, link.sh join DEVICE
set -eu
device=$2

addresses() {
	awk -v role="$2" '$3 == role { print $1 }' "$1" | xargs getent hosts | awk '{ print $1 }' | paste -sd,
}

count() {
	nft "add table ip counted; delete table ip counted"
	nft add table ip counted
	for way in "input iifname saddr" "output oifname daddr"; do
		read -r hook interface end <<<"$way"
		nft "add chain ip counted $hook { type filter hook $hook priority 10; }"
		for role in servers voters; do
			match="$interface $device ip $end { $(addresses "$1" $role) }"
			nft "add counter ip counted ${hook}_$role; add counter ip counted ${hook}_${role}_dials"
			nft "add rule ip counted $hook $match counter name ${hook}_$role tcp flags & (syn|ack) == syn counter name ${hook}_${role}_dials"
		done
	done
}

limit() {
	tc qdisc del dev "$device" clsact 2>/dev/null || true
	ip link del narrow 2>/dev/null || true
	[ "$1" != 0 ] || return 0
	ip link add narrow type ifb
	ip link set narrow up txqueuelen 10000
	# Every packet counts as at least 1,300 bytes, and a connection's packets are no larger.
	tc qdisc add dev narrow root handle 1: htb default 1
	tc class add dev narrow parent 1: classid 1:1 htb rate $(($1 * 1300 * 8))bit mpu 1300 burst 1m cburst 1m quantum 60000
	tc qdisc add dev narrow parent 1:1 pfifo limit "$1"
	tc qdisc add dev "$device" clsact
	for way in ingress egress; do
		tc filter add dev "$device" $way protocol ip u32 match u32 0 0 action mirred egress redirect dev narrow
	done
}

case $1 in
count | limit) "$1" "$3" ;;
cut) nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in iifname $device drop
	add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out oifname $device drop" ;;
join) nft "add table ip cut; delete table ip cut" ;;
esac
