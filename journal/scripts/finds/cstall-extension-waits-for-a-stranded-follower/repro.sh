#!/bin/bash
# repro.sh BINARY: see README.md. CONTROL=1 leaves the trigger out, and KEEP=DIR keeps the files.
here=$(cd "$(dirname "$0")" && pwd)
exec "${OPEN:?}/record/lib/run.sh" "$here/repro.py" "${1:?give the path of the referendum binary}"
