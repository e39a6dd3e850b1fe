#!/usr/bin/env bash
# Runs one office for `rowship bench --hosts` on this host, as root. The server trusts the local network.
# Usage: office.sh start|stop|kill|pause|pause-database|resume|promote INDEX DIRECTORY INPUT_DIRECTORY
# INDEX is the host's position in --hosts, from 0, and INPUT_DIRECTORY is a copy of --write-files.
# "start" creates what is missing and starts what is not running. Logs go to LOG_DIRECTORY.
# The actions after "stop" are the faults of `rowship bench failover`, and their repairs.
# ROWSHIP selects the release, POSTGRES_BIN the server's programs. BANDWIDTH_MBIT_S caps the link to the parent.
set -euo pipefail
action=$1 index=$2 directory=$3 input_directory=$4
read -r office socks_proxy < <(sed -n "$((index + 1))p" "$input_directory/offices.txt")
rowship=${ROWSHIP:-$(dirname "$(readlink -f "$0")")/../bin/rowship}
postgres_bin=${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}
log_directory=${LOG_DIRECTORY:-$directory}
export ROWSHIP_DIRECTORY=$directory/office ROWSHIP_DATABASE=postgresql://postgres@127.0.0.1:5432/postgres

run_postgres_program() { (cd / && setpriv --reuid postgres --regid postgres --clear-groups "$postgres_bin/$1" "${@:2}"); }
run_pg_ctl() { run_postgres_program pg_ctl -D "$directory/postgres" -w -t 300 "$@" >>"$log_directory/database.log" 2>&1; }
is_database_running() { grep -qs postgres "/proc/$(head -1 "$directory/postgres/postmaster.pid" 2>/dev/null || echo 0)/cmdline"; }
is_agent_running() { grep -qs org.rowship "/proc/$(cat "$directory/agent.pid" 2>/dev/null || echo 0)/cmdline"; }

set_up_office() {
  if ((index == 0)); then
    cp -rT "$input_directory/ca" "$ROWSHIP_DIRECTORY/ca"
    "$rowship" init --config "$input_directory/network.yaml"
  else
    "$rowship" join --config "$input_directory/network.yaml" --office "$office" --ca "$input_directory/ca"
  fi
}

signal_agent() { if is_agent_running; then kill "-$1" "$(cat "$directory/agent.pid")"; fi; }

# The postmaster is suspended first, so that it starts no further backend.
signal_database() {
  local postmaster_pid process_ids
  postmaster_pid=$(head -1 "$directory/postgres/postmaster.pid")
  kill -STOP "$postmaster_pid"
  read -r -a process_ids <<<"$(cat "/proc/$postmaster_pid/task/$postmaster_pid/children")"
  kill "-$1" "${process_ids[@]}" "$postmaster_pid"
}

promote_office() {
  psql -q -c 'INSERT INTO promotion_start DEFAULT VALUES' "$ROWSHIP_DATABASE"
  "$rowship" office promote --old-head-destroyed --ca "$input_directory/ca"
}

case $action in
  start) ;;
  stop) signal_agent KILL; run_pg_ctl stop ;;
  kill) signal_agent KILL; signal_database KILL ;;
  pause) signal_agent STOP; signal_database STOP ;;
  pause-database) signal_database STOP ;;
  resume) signal_database CONT; signal_agent CONT ;;
  promote) promote_office ;;
  *) echo "office.sh: unknown action '$action'; see the usage in this file" >&2; exit 2 ;;
esac
[[ $action == start ]] || exit 0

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
SETTINGS
fi
if ! is_database_running; then
  rm -f "$directory/postgres/postmaster.pid"
  run_pg_ctl start
fi
if [[ ! -e $ROWSHIP_DIRECTORY/office.yaml ]]; then
  psql -q -v ON_ERROR_STOP=1 -f "$input_directory/schema.sql" "$ROWSHIP_DATABASE"
  if ((index == 0)); then psql -q -v ON_ERROR_STOP=1 -o /dev/null -f "$input_directory/seed.sql" "$ROWSHIP_DATABASE"; fi
  install -d -m 700 "$ROWSHIP_DIRECTORY"
  set_up_office
  if [[ -n $socks_proxy ]]; then echo "socks_proxy: $socks_proxy" >>"$ROWSHIP_DIRECTORY/office.yaml"; fi
  # Set-up has sized the server.
  run_pg_ctl restart
  sync
fi
if ! is_agent_running; then
  sed -i '/^bandwidth_mbit_s/d' "$ROWSHIP_DIRECTORY/office.yaml"
  if [[ -n ${BANDWIDTH_MBIT_S:-} ]]; then echo "bandwidth_mbit_s: $BANDWIDTH_MBIT_S" >>"$ROWSHIP_DIRECTORY/office.yaml"; fi
  sync "$ROWSHIP_DIRECTORY/office.yaml"
  "$rowship" run >>"$log_directory/agent.log" 2>&1 </dev/null &
  echo $! >"$directory/agent.pid"
fi
