#!/bin/bash
# Usage: write-version3.sh PROGRAM DIRECTORY
#
# Holds the meeting all-hands with PROGRAM, and leaves in DIRECTORY everything that its users would store. The meeting has ended and is sealed.
# It has captions, questions, votes, a report, a sharing choice and a published replay. backup/ is that of europe-1, and export/ is from the running servers.
# version3/ is the result for the program of commit 1203d532. It is never written again. Its keys are test keys.
set -euo pipefail
program=$1 directory=$2
"$program" init "$directory/deployment" --no-tls --region europe=127.0.77.1,127.0.77.2,127.0.77.3
cd "$directory"
sed -i 's/metrics: .*/metrics: ""/' deployment/servers/*/server.yaml
for role in attendee speaker producer operator; do
  "$program" token deployment --role "$role" --subject "$role@example.com" --name "Test $role" --valid-for 438000h >"$role.link"
done
get_token() { grep -o 'mr1_[A-Za-z0-9_-]*' "$1.link"; }
# The arguments are the role, the method, the path and the body.
send_request() { curl -fsS -X "$2" -H "Authorization: Bearer $(get_token "$1")" -d "$4" "http://127.0.77.1:7480/api/$3"; }
send_action() {
  send_request producer POST console/actions "$1"
  sleep "$2"
}

server_ids=()
for index in 1 2 3; do
  "$program" server --config "deployment/servers/europe-$index/server.yaml" --drain-timeout 0s &
  server_ids+=($!)
done
sleep 4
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
send_action '{"kind":"go_live"}' 0
send_action '{"kind":"move_on_stage","speaker":1}' 1
send_request producer POST captions '{"language":"en","text":"Welcome"}'
send_request producer POST console/audience '{"accepts_questions":true}'
question_id=$(send_request attendee POST audience/questions '{"text":"Is this stored?","nonce":"0123456789abcdef"}' | jq .id)
send_request producer PATCH console/questions "{\"id\":$question_id,\"state\":\"published\"}"
poll_id=$(send_request producer POST console/polls '{"text":"Lunch?","options":["Soup","Salad"],"nonce":"0123456789abcdef"}' | jq .id)
send_request producer PATCH console/polls "{\"id\":$poll_id,\"state\":\"open\"}"
send_request attendee POST audience/votes "{\"id\":$poll_id,\"choice\":1}"
send_request attendee POST server-only ''
send_action '{"kind":"mute_speaker","speaker":1}' 0.5
send_action '{"kind":"move_backstage","speaker":1}' 0.5
send_action '{"kind":"move_on_stage","speaker":1}' 0
send_action '{"kind":"set_banner","text":"Questions follow"}' 0
send_action '{"kind":"revoke_subject","text":"removed@example.com"}' 1
send_action '{"kind":"end_meeting"}' 1
kill -KILL "$encoder_id"
kill "${participant_ids[@]}"
wait "${participant_ids[@]}"
send_request producer POST console/replays/all-hands '{}'
sleep 20 # The servers copy the replay and the reports.
"$program" recording export --no-mp4 --out export "$(cat operator.link)"
"$program" recording backup --config deployment/servers/europe-1/server.yaml --out backup
kill "${server_ids[@]}"
wait "${server_ids[@]}"
rm -r spool
