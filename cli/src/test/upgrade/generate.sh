#!/usr/bin/env bash
# Usage: generate.sh CHECKOUT FIXTURE
# Writes one archive of UpgradeTest with the nodes and client in CHECKOUT, which has an earlier release.
# The poms of release 0.3.0 say 0.2.0, so change their version first.
# FIXTURE is `stopped`, `killed` or `backup` for the built-in stores, or `postgres`. Run as root, or as
# a user who may run PostgreSQL.
set -euo pipefail
checkout=$(realpath "$1")
fixture=$2
script_directory=$(dirname "$(realpath "$0")")
release=$(sed -n 's|^  <version>\(.*\)</version>|\1|p' "$checkout/pom.xml")
archive=$script_directory/../resources/upgrade/$release/$fixture.zip
mkdir -p "$(dirname "$archive")"
PATH=$checkout/bin:$script_directory:$(printf %s: /usr/lib/postgresql/*/bin)$PATH
work_directory=$(mktemp -d)
chmod o+x "$work_directory"
cd "$work_directory"

# The coordinator's state names these addresses, and the test's coordinator probes them. So the host
# is a loopback address that nothing else uses.
host=127.15.0.1
signal=TERM
node_count=1
if [[ $fixture == killed ]]; then
  signal=KILL
  node_count=3
fi

print_nodes() {
  for number in $(seq "$node_count"); do
    echo "    - {id: $1-$number, address: \"$host:$(($2 + number))\"}"
  done
}

run_as_database_owner() {
  if ((EUID == 0)); then setpriv --reuid nobody --regid 65534 --clear-groups "$@"; else "$@"; fi
}

run_sql() {
  psql --quiet --set ON_ERROR_STOP=1 -h $host -p 7590 -U phasegate postgres -c "$1"
}

adopt_table() {
  run_sql "CREATE TABLE public.${1,,} (id text PRIMARY KEY, name text NOT NULL, dollars bigint, fax text, unmapped text DEFAULT 'kept')"
  cat >"$1.yaml" <<END
format: $1
table: ${1,,}
keyColumns: [id]
baselineVersion: 1
versions:
  1: {name: {column: name, type: text}, dollars: {column: dollars, type: bigint}, fax: {column: fax, type: text}}
  2: {owner: {column: owner, type: text}, cents: {column: cents, type: bigint}, coupon: {column: coupon, type: text}}
END
  phasegate baseline "$1.yaml"
  phasegate enforce "$1"
}

stop_servers() {
  stop_nodes.sh KILL
  if [[ -d postgres ]]; then run_as_database_owner pg_ctl -D postgres --mode=immediate stop; fi
}
trap stop_servers EXIT

printf 'dataDirectory: data\ncoordinator:\n  nodes:\n%s\ncache:\n  nodes:\n%s\n' \
  "$(print_nodes coordinator 7510)" "$(print_nodes cache 7540)" >cluster.yaml
if [[ $fixture == postgres ]]; then
  mkdir postgres
  if ((EUID == 0)); then chown nobody postgres; fi
  run_as_database_owner initdb -D postgres --username=phasegate --auth=trust --encoding=UTF8 --locale=C >/dev/null
  run_as_database_owner pg_ctl -D postgres -l postgres/log -o "-h $host -p 7590 -k ''" start
  for store in table queue; do
    echo "$store: {type: postgres, options: {url: 'jdbc:postgresql://$host:7590/postgres?user=phasegate'}}"
  done >>cluster.yaml
else
  # The `killed` archive has staged copies, which release 0.1.0 lacks.
  table_options=
  if [[ $fixture == killed && $release != 0.1.0 ]]; then table_options=$'  options: {minStagedRecordCount: 1}\n'; fi
  printf 'table:\n  shards: 3\n%s  nodes:\n%s\nqueue:\n  shards: 2\n  nodes:\n%s\n' \
    "$table_options" "$(print_nodes table 7520)" "$(print_nodes queue 7530)" >>cluster.yaml
fi

phasegate cluster init
class_path=$(printf %s: "$checkout"/cli/target/phasegate-cli-*[0-9].jar)$(<"$checkout/cli/target/classpath.txt")
if [[ $fixture == postgres ]]; then
  # A coordinator saves a snapshot after 50,000 entries. This one saves after each, so that one
  # fixture has a snapshot where the others have a log to replay.
  sed 's/MAX_UNFLUSHED_ENTRIES = 50_000/MAX_UNFLUSHED_ENTRIES = 1/' \
    "$(find "$checkout" -path '*/src/main/*' -name StateApplier.java)" >StateApplier.java
  javac -cp "$class_path" -d patch StateApplier.java
  java -cp "$PWD/patch:$class_path" io.phasegate.cli.PhasegateCommand cluster up
  for format in EXPANDED TO_FINISH TO_ROLL_BACK MIGRATED ROLLING_BACK; do adopt_table $format; done
else
  phasegate cluster up
fi

javac -encoding UTF-8 -cp "$class_path" -d classes "$script_directory/FixtureWriter.java" \
  "$script_directory/../java/io/phasegate/cli/UpgradeShop.java"
jar --create --file shop.jar -C classes .
phasegate manifest shop.jar --formats-class 'io.phasegate.cli.UpgradeShop$CronBuild' \
  --service cron --build monthly --json >cron.json
timeout 5m java -cp "shop.jar:$class_path" io.phasegate.cli.FixtureWriter $signal "$release"
stop_nodes.sh $signal

files=(cluster.yaml revisions.txt data)
if [[ $fixture == backup ]]; then
  phasegate cluster up
  phasegate backup backup
  stop_nodes.sh $signal
  files=(cluster.yaml revisions.txt backup)
fi
if [[ $fixture == postgres ]]; then
  # The lines that start with a backslash are commands of psql, which the test does not use.
  # An announcement in the dump could be read after the test has evicted its session.
  pg_dump --inserts --no-unlogged-table-data -h $host -p 7590 -U phasegate postgres | grep -v '^\\' >dump.sql
  run_sql "COPY (SELECT now()) TO STDOUT" >dump-time.txt
  files+=(dump.sql dump-time.txt)
fi
rm data/*.log
find data -name 'LOG*' -delete
# With this file, a node would take the extracted directory for a restored backup.
rm -f data/*/raft/origin/record
jar --create --no-manifest --file "$archive" "${files[@]}"
echo "Wrote $archive from $work_directory"
