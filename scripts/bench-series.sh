#!/usr/bin/env bash
# Runs one machine's workers of a series of runs on sockets. Start it on every machine with the same START and SERIES_FILE.
# Each line of SERIES_FILE is a run: NAME SECONDS PROGRAM, and then the arguments of `bench worker` without --address, --start, --out and --data.
# SECONDS is the run's warmup and duration. The parts, the progress and the compressed logs go to OUTPUT_DIRECTORY/NAME.
set -u
if [ $# -ne 4 ] || ! start_time=$(date -d "$2" +%s) || [ ! -r "$3" ]; then
	echo "usage: $0 ADDRESS START SERIES_FILE OUTPUT_DIRECTORY" >&2
	exit 2
fi
# A worker waits 3 s for late chunks and then reads the recordings. The next one needs some seconds to start.
gap_seconds=15
status=0
ulimit -n "$(ulimit -Hn)"
while read -r -u 3 name seconds program arguments || [ -n "$name" ]; do
	case $name in '' | '#'*) continue ;; esac
	data_directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}") && mkdir -p "$4/$name" || exit 1
	# shellcheck disable=SC2086 # The arguments are split at spaces.
	"$program" bench worker $arguments --address "$1" --start "$(date -u -d "@$start_time" +%FT%TZ)" --out "$4/$name" --data "$data_directory" \
		>"$4/$name/progress.txt" 2>&1 || status=1
	rm -rf "$data_directory"
	find "$4/$name" -name '*.log' -exec gzip -f {} +
	echo "$name: $(tail -n 1 "$4/$name/progress.txt")"
	start_time=$((start_time + seconds + gap_seconds))
done 3<"$3"
exit $status
