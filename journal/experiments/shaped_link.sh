#!/usr/bin/env bash
# Times a catch-up behind the kernel's token bucket of 10 Mbit/s, in a network namespace of its own. It needs root.
# Usage: unshare -n shaped_link.sh ROWSHIP DIRECTORY
set -euo pipefail
ip link set lo up mtu 1500
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:3 htb rate 10mbit burst 64k cburst 64k
# Only the head office's agent listens on this port.
tc filter add dev lo parent 1: protocol ip u32 match ip dport 11002 0xffff flowid 1:3
"$1" bench --offices 2 --base-port 11000 --directory "$2" --rows 500000 --backlog-rows 400000 --missed-rows 0 --conflict-share 0 \
  --transaction-rows 100 --rate 200 --delay-ms 8 --live-duration 3s
tc -s class show dev lo
