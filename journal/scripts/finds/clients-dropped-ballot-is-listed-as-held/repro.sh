#!/bin/sh
# SOURCE=CHECKOUT (or DRIVER=built driver) repro.sh BINARY; CONTROL=1 leaves the trigger out
export SOURCE="${SOURCE:?}"
exec python3 -B "$(dirname "$0")/repro.py" "$1"
