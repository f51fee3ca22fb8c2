#!/usr/bin/env bash
# Usage: stop_nodes.sh SIGNAL [KIND]. Signals the running nodes of ./data, and waits until they exit.
set -euo pipefail
shopt -s nullglob
for pid_file in data/"${2:-}"*.pid; do
  pid=$(head -1 "$pid_file")
  kill -s "$1" "$pid"
  while [[ $(ps -o state= -p "$pid") == [^Z] ]]; do sleep 0.05; done
  rm -f "$pid_file"
done
