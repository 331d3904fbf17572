#!/bin/bash
# The inventory gets a shared provider after the keys were made, and `deploy keys` is repeated. In the control it has that from the start.
B=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" && mkdir entries rolls || exit 2
printf 'id,parent,name\nLV,,Lanvale\nEAST,LV,East\nWEST,LV,West\nA,EAST,Ay\nB,EAST,Bee\nC,WEST,Cee\nD,WEST,Dee\n' >tree.csv
printf 'version = 4\nname = "T"\ntime_zone = "UTC"\n[small_rolls]\nonline_percent = 100\n[[referendum]]\nid = "rail"\nquestion = "Rail?"\ndistrict = "LV"\noptions = ["yes", "no"]\nopens = %s\ncloses = %s\n' \
	"$(date -u -d +1day +%FT%TZ)" "$(date -u -d +2day +%FT%TZ)" >plan.toml
(echo id,name,office; for t in A B C D; do for i in $(seq 100); do echo "$t$i,P $i,$t"; done; done) >residents.csv
{
	$B keygen organiser
	for o in LV EAST WEST; do mkdir -p officials/$o; for k in 1 2 3; do $B keygen $o$k && mv $o$k.pub officials/$o; done; done
	for o in A B C D; do $B roll import residents.csv --office $o --out $o && cp $o/roll rolls/$o; done
} >log 2>&1 || exit 2
keys() {
	(echo host,operator,offices,provider; for i in 1 2 3; do echo "a$i.example,alp,LV EAST,$1"; echo "b$i.example,bay,WEST,$2"; done) >hosts.csv
	for p in alp bay; do $B deploy keys hosts.csv --operator $p --tree tree.csv --officials officials --dir $p >log && cp $p/entries/* entries || exit 2; done
}
freeze() { rm -f manifest; $B manifest freeze plan.toml --tree tree.csv --entries entries --rolls rolls --key organiser.key --out manifest >log 2>&1; }
[ -n "$CONTROL" ] || keys "" ""
keys cloud cloud
if freeze; then echo "BUG: one provider has every machine, and the manifest needs no waiver"; exit 1; fi
grep -q shared-providers log || exit 2
[ -z "$CONTROL" ] || rm -r alp bay
keys cloud other
freeze || { echo "BUG: the mended inventory is still refused"; exit 1; }
echo ok
