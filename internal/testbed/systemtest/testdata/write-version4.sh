#!/bin/bash
# Usage: write-version4.sh PROGRAM DIRECTORY
#
# Holds the meeting all-hands with PROGRAM, which has no closing records. Ann stays until the end, Bob leaves on air, and Cat crashes on air and
# resends. Dan crashes on air and Eve is put on stage without a connection: backup-unverified/ and export-unverified/ are from then.
# backup/ and export/ are from after Dan's resend and Eve's removal.
# version4/ is the result for the program of commit 1b181d26. It is never written again.
set -euo pipefail
trap 'jobs -p | xargs -r kill' EXIT
program=$1 directory=$2
"$program" init "$directory/deployment" --no-tls --region europe=127.0.78.1,127.0.78.2
cd "$directory"
sed -i 's/metrics: .*/metrics: ""/' deployment/servers/*/server.yaml
"$program" token deployment --role producer --subject producer >producer.link
get_token() { grep -o 'mr1_[A-Za-z0-9_-]*' "$1.link"; }
send_action() { curl -fsS -H "Authorization: Bearer $(get_token producer)" -d "$1" http://127.0.78.1:7480/api/console/actions; }
declare -A agent_ids encoder_ids ports=([ann]=17401 [bob]=17402 [cat]=17403 [dan]=17404)
start_agent() {
  "$program" speaker --listen-http "127.0.0.1:${ports[$1]}" --data-directory "spool/$1" "$(cat "$1.link")" &
  agent_ids[$1]=$!
}
# The arguments are the signal and the speaker.
stop_speaker() {
  kill -KILL "${encoder_ids[$2]}" || true
  [ "$1" = -KILL ] || sleep 2 # The agent notices the end of its encoder.
  kill "$1" "${agent_ids[$2]}"
  wait "${agent_ids[$2]}" || true
}
# The arguments are the suffix of the directories, and the expected exit status.
store_results() {
  local status=0
  "$program" recording backup --config deployment/servers/europe-1/server.yaml --out "backup$1" || true
  "$program" recording export --meeting all-hands --no-mp4 --out "export$1" --data-directory "backup$1" || status=$?
  [ "$status" = "$2" ]
}

server_ids=()
for index in 1 2; do
  "$program" server --config "deployment/servers/europe-$index/server.yaml" --drain-timeout 0s &
  server_ids+=($!)
done
sleep 4
for name in ann bob cat dan; do
  "$program" token deployment --role speaker --subject "$name" --name "$name" >"$name.link"
  start_agent "$name"
  sleep 1
  ffmpeg -nostdin -v error -re -f lavfi -i color=size=64x48:rate=5 -re -f lavfi -i 'sine=440:sample_rate=48000' \
    -c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency -bf 0 -g 5 -c:a libopus -ac 2 -b:a 8k \
    -f whip -authorization "$(get_token "$name")" "http://127.0.0.1:${ports[$name]}/whip" &
  encoder_ids[$name]=$!
done
sleep 2
send_action '{"kind":"go_live"}'
for name in ann bob cat dan eve; do
  send_action "{\"kind\":\"move_on_stage\",\"subject\":\"$name\"}"
done
sleep 2
stop_speaker -TERM bob
stop_speaker -KILL cat
stop_speaker -KILL dan
start_agent cat
sleep 2
send_action '{"kind":"end_meeting"}'
sleep 2
stop_speaker -TERM ann
kill "${agent_ids[cat]}"
store_results -unverified 3
start_agent dan
send_action '{"kind":"revoke_subject","text":"eve"}'
sleep 3
kill "${agent_ids[dan]}"
store_results "" 0
kill "${server_ids[@]}"
wait
rm -r export/speakers/*-thumbnail.mkv spool deployment ./*.link export-unverified/speakers export-unverified/programme.mkv
