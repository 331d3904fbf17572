#!/usr/bin/env bash
PYTHONPATH=$OPEN/lib:$OPEN/record/lib exec python3 -B "$(cd "$(dirname "$0")" && pwd)/repro.py" "$@"
