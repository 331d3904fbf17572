#!/usr/bin/env bash
# repro.sh BINARY. SOURCE is a git checkout . OLD (55083825) and OLDER (d08d12f8) are built from it unless given.
here=$(cd "$(dirname "$0")" && pwd); export SOURCE=${SOURCE:?}; work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
release() { mkdir "$work/$1" && git -C "$SOURCE" archive "$1" | tar -x -C "$work/$1" && (cd "$work/$1" && go build -o ../$1.bin ./cmd/referendum) && echo "$work/$1.bin"; }
if grep -q '"OLD"' "$here/repro.py"; then OLD=${OLD:-$(release 55083825)} || exit 2; fi
if grep -q '"OLDER"' "$here/repro.py"; then OLDER=${OLDER:-$(release d08d12f8)} || exit 2; fi
OLD=$OLD OLDER=$OLDER PYTHONPATH=$OPEN/lib:$OPEN/record/lib python3 -B "$here/repro.py" "$@"
