#!/bin/bash
# repro.sh BINARY: see README.md. CONTROL=1 leaves the trigger out, and KEEP=DIR keeps the files.
here=$(cd "$(dirname "$0")" && pwd); open=$OPEN
PYTHONPATH=$open/record/lib:$open/ops/lib:$open/lib exec python3 -B "$here/repro.py" "${1:?give the path of the referendum binary}"
