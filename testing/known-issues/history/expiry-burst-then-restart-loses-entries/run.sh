#!/usr/bin/env bash
# Usage: run.sh PRODUCT_HOME. With CONTROL=1 fewer than 65,536 entries expire together.
# VARIANT=pause (default): one replica is paused once. VARIANT=idle: no fault.
# STOP_ONE=1 stops one replica instead of the rolling restart.
case_directory=$(cd "$(dirname "$0")" && pwd)
exec bash "$case_directory/../lib/single/run-case.sh" "$case_directory" "$@"
