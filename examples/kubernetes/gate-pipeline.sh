#!/bin/sh
# A deployment gate for a pipeline that reaches the coordinators and has the operator certificate.
# Usage: gate-pipeline.sh web web.jar kubectl set image deployment/web web=web:2
set -eu
service=$1
build_file=$2
shift 2

phasegate apply "$build_file" --service "$service"
exec "$@"
