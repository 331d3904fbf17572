#!/bin/sh
PYTHONPATH=$OPEN/lib exec python3 -B "$(dirname "$0")/repro.py" "$1"
