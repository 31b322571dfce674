#!/bin/bash
# Usage: write-version1-backup.sh PROGRAM NEXT_PROGRAM DIRECTORY
#
# Holds a meeting in two regions with PROGRAM, backs up europe after the end, and runs all servers again with NEXT_PROGRAM.
# It then restarts those of europe in turn. DIRECTORY/restored gets the backup of europe and the later data directories of asia.
# version1-backup/ is that directory, without reports, for the PROGRAM of commit df5f54c.
set -euo pipefail
program=$1 next_program=$2 directory=$3
"$program" init "$directory/deployment" --no-tls --region europe=127.0.78.1,127.0.78.2 --region asia=127.0.78.3,127.0.78.4
cd "$directory"
sed -i 's/metrics: .*/metrics: ""/' deployment/servers/*/server.yaml
for role in speaker producer; do
  "$program" token deployment --role "$role" --subject "$role@example.com" --region europe >"$role.link"
done
get_token() { grep -o 'mr1_[A-Za-z0-9_-]*' "$1.link"; }
send_action() {
  curl -fsS -H "Authorization: Bearer $(get_token producer)" -d "$1" http://127.0.78.1:7480/api/console/actions
  sleep "$2"
}
start_servers() {
  server_ids=()
  for config in deployment/servers/*/server.yaml; do
    "$1" server --config "$config" --drain-timeout 0s &
    server_ids+=($!)
  done
}
stop_servers() {
  kill "${server_ids[@]}"
  wait "${server_ids[@]}"
}
copy_region() { for index in 1 2; do cp -a "deployment/servers/$1-$index/data" "restored/$1-$index"; done; }
trap 'jobs -p | xargs -r kill' EXIT
mkdir restored
start_servers "$program"
sleep 5
"$program" speaker --listen-http 127.0.0.1:17392 --data-directory spool "$(cat speaker.link)" &
speaker_id=$!
sleep 1
ffmpeg -v error -re -f lavfi -i sine=sample_rate=48000:duration=5 -c:a libopus -ac 2 -b:a 16k \
  -f whip -authorization "$(get_token speaker)" http://127.0.0.1:17392/whip &
sleep 1
send_action '{"kind":"go_live"}' 0
send_action '{"kind":"move_on_stage","speaker":1}' 3
sleep 2
kill "$speaker_id"
sleep 3
send_action '{"kind":"end_meeting"}' 5
copy_region europe
stop_servers
start_servers "$next_program"
sleep 12
for index in 2 3; do
  kill "${server_ids[index]}"
  wait "${server_ids[index]}"
  "$next_program" server --config "deployment/servers/europe-$((index - 1))/server.yaml" --drain-timeout 0s &
  server_ids[index]=$!
  sleep 4
done
sleep 22
stop_servers
copy_region asia
