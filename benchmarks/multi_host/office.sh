#!/usr/bin/env bash
# Runs one office of a test network on this host, as root. The servers trust the local network.
# Usage: office.sh start|stop OFFICE DIRECTORY NETWORK_FILE CA_DIRECTORY SCHEMA_FILE [SEED_FILE]
# "start" creates what is missing and starts what is not running. Logs go to LOG_DIRECTORY.
# BANDWIDTH_MBIT_S caps the link to the parent. POSTGRES_BIN selects the server's programs.
set -euo pipefail
action=$1 office=$2 directory=$3
rowship=$(dirname "$(readlink -f "$0")")/../../bin/rowship
rowship=${ROWSHIP:-$rowship}
postgres_bin=${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
log_directory=${LOG_DIRECTORY:-$directory}
export ROWSHIP_DIRECTORY=$directory/office ROWSHIP_DATABASE=postgresql://postgres@127.0.0.1:5432/postgres

run_postgres_program() { (cd / && setpriv --reuid postgres --regid postgres --clear-groups "$postgres_bin/$1" "${@:2}"); }
is_database_running() { grep -qs postgres "/proc/$(head -1 "$directory/postgres/postmaster.pid" 2>/dev/null || echo 0)/cmdline"; }
is_agent_running() { grep -qs org.rowship "/proc/$(cat "$directory/agent.pid" 2>/dev/null || echo 0)/cmdline"; }

if [[ $action == stop ]]; then
  if is_agent_running; then kill -9 "$(cat "$directory/agent.pid")"; fi
  run_postgres_program pg_ctl -D "$directory/postgres" -m immediate stop >/dev/null
  exit
fi

network_file=$4 ca_directory=$5 schema_file=$6 seed_file=${7:-/dev/null}
if [[ ! -e $directory/postgres ]]; then
  install -d -m 755 "$directory"
  install -d -o postgres "$directory/postgres"
  run_postgres_program initdb -D "$directory/postgres" -A trust -E UTF8 --locale=C >/dev/null
  echo 'host all all samenet trust' >>"$directory/postgres/pg_hba.conf"
  cat >>"$directory/postgres/postgresql.conf" <<SETTINGS
listen_addresses = '*'
unix_socket_directories = ''
wal_level = logical
track_commit_timestamp = on
shared_buffers = $(($(awk '/MemTotal/ { print $2 }' /proc/meminfo) / 4))kB
max_wal_size = ${MAX_WAL_SIZE:-8GB}
min_wal_size = ${MAX_WAL_SIZE:-8GB}
checkpoint_timeout = 30min
maintenance_work_mem = 512MB
SETTINGS
fi
if ! is_database_running; then
  rm -f "$directory/postgres/postmaster.pid"
  run_postgres_program pg_ctl -D "$directory/postgres" -w -t 300 start >>"$log_directory/database.log" 2>&1
fi
if [[ ! -e $ROWSHIP_DIRECTORY/office.yaml ]]; then
  psql -q -v ON_ERROR_STOP=1 -f "$schema_file" -f "$seed_file" "$ROWSHIP_DATABASE"
  install -d -m 700 "$ROWSHIP_DIRECTORY"
  if [[ $seed_file != /dev/null ]]; then
    cp -r "$ca_directory" "$ROWSHIP_DIRECTORY/ca"
    "$rowship" init --config "$network_file"
  else
    "$rowship" join --config "$network_file" --office "$office" --ca "$ca_directory"
  fi
  sync
fi
if ! is_agent_running; then
  sed -i '/^bandwidth_mbit_s/d' "$ROWSHIP_DIRECTORY/office.yaml"
  if [[ -n ${BANDWIDTH_MBIT_S:-} ]]; then echo "bandwidth_mbit_s: $BANDWIDTH_MBIT_S" >>"$ROWSHIP_DIRECTORY/office.yaml"; fi
  sync "$ROWSHIP_DIRECTORY/office.yaml"
  "$rowship" run >>"$log_directory/agent.log" 2>&1 </dev/null &
  echo $! >"$directory/agent.pid"
fi
