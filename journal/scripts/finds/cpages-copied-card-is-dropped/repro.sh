#!/bin/sh
exec "$OPEN/outside/lib/run.sh" "$(dirname "$0")" "$1"
