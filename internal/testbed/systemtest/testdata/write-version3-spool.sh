#!/bin/bash
# Usage: write-version3-spool.sh PROGRAM DIRECTORY
#
# Leaves the live meeting all-hands of PROGRAM in DIRECTORY. Only the agent's spool has its last 2 s online, and a later start without any server.
# version3-spool/ is the result for the program of commit 1203d532. It is never written again. Its keys are test keys.
set -euo pipefail
program=$1 directory=$2
"$program" init "$directory/deployment" --no-tls --region europe=127.0.77.1,127.0.77.2,127.0.77.3
cd "$directory"
sed -i 's/metrics: .*/metrics: ""/' deployment/servers/*/server.yaml
printf "version: 1\ndeployment_file: deployment.yaml\nregion: europe\n" >deployment/offline-agent.yaml
for role in attendee speaker producer operator; do
  "$program" token deployment --role "$role" --subject "$role@example.com" --name "Test $role" --valid-for 438000h >"$role.link"
done
get_token() { grep -o 'mr1_[A-Za-z0-9_-]*' "$1.link"; }
send_action() {
  curl -fsS -H "Authorization: Bearer $(get_token producer)" -d "$1" http://127.0.77.1:7480/api/console/actions
  sleep "$2"
}
stop_processes() {
  kill "$@"
  wait "${@:2}" || true
}
# The argument is the time in seconds that the agent needs to accept an encoder.
start_speaker() {
  "$program" speaker --config deployment/offline-agent.yaml --listen-http 127.0.0.1:17391 --data-directory spool "$(cat speaker.link)" &
  speaker_ids=($!)
  sleep "$1"
  ffmpeg -nostdin -v error -re -f lavfi -i testsrc=size=160x90:rate=10 -re -f lavfi -i "aevalsrc=0.5*sin(2*PI*(300*$1+20*t)*t):sample_rate=48000" \
    -c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency -bf 0 -g 5 -b:v 20k -c:a libopus -ac 2 -b:a 12k \
    -f whip -authorization "$(get_token speaker)" http://127.0.0.1:17391/whip &
  speaker_ids+=($!)
}

server_ids=()
for index in 1 2 3; do
  "$program" server --config "deployment/servers/europe-$index/server.yaml" --drain-timeout 0s &
  server_ids+=($!)
done
sleep 4
"$program" attendee --listen-http 127.0.0.1:0 "$(cat attendee.link)" &
attendee_id=$!
start_speaker 1
sleep 1.5
send_action '{"kind":"go_live"}' 0
send_action '{"kind":"mute_speaker","speaker":1}' 0
send_action '{"kind":"move_backstage","speaker":1}' 0
send_action '{"kind":"set_banner","text":"Questions follow"}' 0
send_action '{"kind":"revoke_subject","text":"removed@example.com"}' 0
send_action '{"kind":"move_on_stage","speaker":1}' 2
stop_processes -TERM "${server_ids[@]}"
sleep 2
stop_processes -KILL "${speaker_ids[@]}" "$attendee_id"
start_speaker 2
sleep 4
stop_processes -KILL "${speaker_ids[@]}"
# The meeting has not ended, so this export exits with 3.
"$program" recording export --meeting all-hands --no-mp4 --out export --data-directory=deployment/servers/europe-{1,2,3}/data || true
