#!/bin/bash
# Usage: write-version2.sh PROGRAM DIRECTORY
#
# Holds several meetings with PROGRAM, and leaves in DIRECTORY everything that its users would store.
# version2/ is the result for the program of commit 1afd69d. It is never written again. Its keys are test keys.
#
#   reused     was replaced and deleted, and then held and ended. closed-tombstone/ has the tombstone from between the two uses.
#   deleted    was deleted after its end.
#   all-hands  had its sound check deleted, and is live. Its last 2 s are only in the spool.
#   planned    is only scheduled.
set -euo pipefail
program=$1 directory=$2
"$program" init "$directory/deployment" --no-tls --region europe=127.0.77.1,127.0.77.2,127.0.77.3
cd "$directory"
sed -i 's/metrics: .*/metrics: ""/' deployment/servers/*/server.yaml
issue_links() {
  for role in attendee speaker producer operator; do
    "$program" token deployment --meeting "$1" --role "$role" --subject "$role@example.com" --name "Test $role" --valid-for 438000h >"$role.link"
  done
}
get_token() { grep -o 'mr1_[A-Za-z0-9_-]*' "$1.link"; }
run_as_operator() { MESHRELAY_LINK=$(cat operator.link) "$program" "$@"; }
send_action() {
  curl -fsS -H "Authorization: Bearer $(get_token producer)" -d "$1" http://127.0.77.1:7480/api/console/actions
  sleep "$2"
}
start_servers() {
  sed -i "s/^meeting: .*/meeting: $1/" deployment/deployment.yaml
  issue_links "$1"
  server_ids=()
  for index in 1 2 3; do
    "$program" server --config "deployment/servers/europe-$index/server.yaml" --drain-timeout 0s &
    server_ids+=($!)
  done
  sleep 4
}
stop_processes() {
  kill "$@"
  wait "${@:2}" || true
}
start_participants() {
  "$program" attendee --listen-http 127.0.0.1:0 "$(cat attendee.link)" &
  participant_ids=($!)
  "$program" speaker --listen-http 127.0.0.1:17391 --data-directory spool "$(cat speaker.link)" &
  participant_ids+=($!)
  sleep 1
  ffmpeg -nostdin -v error -re -f lavfi -i testsrc=size=160x90:rate=10 -re -f lavfi -i 'aevalsrc=0.5*sin(2*PI*(300+20*t)*t):sample_rate=48000' \
    -c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency -bf 0 -g 5 -b:v 20k -c:a libopus -ac 2 -b:a 12k \
    -f whip -authorization "$(get_token speaker)" http://127.0.0.1:17391/whip &
  encoder_id=$!
  sleep 1.5
}
stop_participants() {
  stop_processes -KILL "$encoder_id"
  stop_processes "$1" "${participant_ids[@]}"
}

start_servers reused
start_participants
stop_participants -TERM
stop_processes -TERM "${server_ids[@]}"

start_servers deleted
run_as_operator recording delete --meeting reused --yes
mkdir closed-tombstone
cp deployment/servers/europe-1/data/*.deleted closed-tombstone
start_participants
send_action '{"kind":"go_live"}' 1
run_as_operator meeting end deleted
stop_participants -TERM
sleep 6
run_as_operator recording delete --meeting deleted --yes
stop_processes -TERM "${server_ids[@]}"

start_servers reused
start_participants
send_action '{"kind":"go_live"}' 0
send_action '{"kind":"move_on_stage","speaker":1}' 3
run_as_operator meeting end reused
sleep 1
stop_participants -TERM
sleep 2
run_as_operator meeting create planned --title "Planned meeting"
run_as_operator meeting retention 36500
run_as_operator meeting create all-hands
run_as_operator meeting start all-hands

issue_links all-hands
start_participants
stop_participants -TERM
sleep 6
run_as_operator recording delete --meeting all-hands --yes
start_participants
send_action '{"kind":"go_live"}' 0
send_action '{"kind":"move_on_stage","speaker":1}' 1.5
send_action '{"kind":"mute_speaker","speaker":1}' 1
send_action '{"kind":"unmute_speaker","speaker":1}' 1
send_action '{"kind":"move_backstage","speaker":1}' 1
send_action '{"kind":"move_on_stage","speaker":1}' 0
send_action '{"kind":"set_banner","text":"Questions follow"}' 0
send_action '{"kind":"revoke_subject","text":"removed@example.com"}' 2
stop_processes -TERM "${server_ids[@]}"
sleep 2
stop_participants -KILL
"$program" recording export --meeting reused --no-mp4 --out export-reused --data-directory=deployment/servers/europe-{1,2,3}/data
# The meeting has not ended, so this export exits with 1.
"$program" recording export --meeting all-hands --no-mp4 --out export --data-directory=deployment/servers/europe-{1,2,3}/data || true
