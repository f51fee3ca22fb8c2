#!/usr/bin/env bash
# Usage: run.sh PRODUCT_HOME. With CONTROL=1 there is only one poison message. VARIANT=same-queue puts all messages in one queue.
case_directory=$(cd "$(dirname "$0")" && pwd)
exec bash "$case_directory/../lib/single/run-case.sh" "$case_directory" "$@"
