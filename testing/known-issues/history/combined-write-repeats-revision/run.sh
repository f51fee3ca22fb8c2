#!/usr/bin/env bash
# Usage: run.sh PRODUCT_HOME. With CONTROL=1 another key is written between the two commits.
case_directory=$(cd "$(dirname "$0")" && pwd)
exec bash "$case_directory/../lib/single/run-case.sh" "$case_directory" "$@"
