#!/bin/bash
# Usage: write-version1-ended.sh PROGRAM DIRECTORY
#
# Resumes the meeting of version1/ with PROGRAM, lets the speaker resend its spool, and ends the meeting. Leaves in DIRECTORY
# the servers' data directories and PROGRAM's export of them. version1-ended/ is the result for the program of commit df5f54c.
set -euo pipefail
program=$1 directory=$(realpath "$2") scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cp -r "$(dirname "$0")"/version1/. "$scratch"
cd "$scratch"
rm -r export
chmod 600 deployment/authority.key deployment/servers/*/server.key
process_ids=()
for index in 1 2 3; do
  "$program" server --config "deployment/servers/europe-$index/server.yaml" --drain-timeout 0s &
  process_ids+=($!)
done
sleep 4
"$program" speaker --listen-http 127.0.0.1:0 --data-directory spool "$(cat speaker.link)" &
process_ids+=($!)
sleep 8
token=$(grep -o 'mr1_[A-Za-z0-9_-]*' producer.link)
curl -fsS -H "Authorization: Bearer $token" -d '{"kind":"end_meeting"}' http://127.0.77.1:7480/api/console/actions
sleep 2
kill "${process_ids[@]}"
wait
"$program" recording export --meeting all-hands --no-mp4 --out export --data-directory=deployment/servers/europe-{1,2,3}/data
mkdir "$directory"
cp export/programme.mkv "$directory"
for index in 1 2 3; do
  cp -r "deployment/servers/europe-$index/data" "$directory/europe-$index"
  rm -r "$directory/europe-$index/reports"
done
