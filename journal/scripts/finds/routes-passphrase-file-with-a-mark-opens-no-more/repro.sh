#!/bin/bash
# repro.sh BINARY. CONTROL=1 leaves the byte-order mark out. OLD names release 0.11.0.
new=$(realpath "$1"); old=${OLD:-$OLD}; d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; cd "$d"
[ "$CONTROL" = 1 ] || printf '\xef\xbb\xbf' >words.txt
printf 'correct horse battery staple\r\n' >>words.txt
cat words.txt words.txt | "$old" keygen chair --passphrase >/dev/null || exit 2
cp chair.key copy.key; "$old" passphrase --remove copy.key <words.txt >/dev/null || exit 2
"$new" passphrase --remove chair.key <words.txt && exit 0
echo "BUG: the file that opens this key under 0.11.0 opens it no more"; exit 1
