#!/bin/bash
here=$(cd "$(dirname "$0")" && pwd)
 PYTHONPATH=$OPEN/clients/lib exec python3 -B "$here/repro.py" "${1:?give the path of the referendum binary}"
