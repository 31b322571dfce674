#!/bin/sh
# Regenerates the clips in data/. It needs an ffmpeg with libx264, libopus and drawtext, such as
# conda-forge's. clip.go relies on the frame rate, the access unit delimiters and the constant Opus
# packet size that are set here.
set -eu
cd "$(dirname "$0")"
ffmpeg="${MESHRELAY_FFMPEG:-ffmpeg} -hide_banner -loglevel error -y"
seconds=4
phase="2*PI*T/$seconds"
mkdir -p data

# Arguments: index, letter, blue and red chroma, base pitch in Hz.
generate_clip() {
	waves="92+26*sin(X/130+$phase)*cos(Y/110-$phase)"
	ring="lt(abs(hypot(X-320,Y-180)-92),3)"
	marker="lt(hypot(X-320-92*sin($phase),Y-180+92*cos($phase)),13)"
	picture="nullsrc=s=640x360:r=25:d=$seconds,format=yuv420p,geq=lum='if($marker,235,if($ring,170,$waves))':cb=$3:cr=$4"
	picture="$picture,drawtext=text=$2:font=Sans:fontsize=96:fontcolor=white:x=(w-tw)/2:y=(h-th)/2"
	for layer in main:640:30 thumbnail:256:31; do
		size=${layer#*:}
		$ffmpeg -f lavfi -i "$picture" -vf "scale=${size%:*}:-2" -c:v libx264 -profile:v baseline -preset veryslow -crf "${size#*:}" \
			-x264-params keyint=25:min-keyint=25:scenecut=0:aud=1:ref=1 -bsf:v filter_units=remove_types=6 -f h264 "data/$1-${layer%%:*}.h264"
	done
	# An arpeggio of four notes a second: 1, 5/4, 3/2 and 2 times the base pitch.
	pitch="$5*(1+mod(floor(4*t),4)/4+eq(mod(floor(4*t),4),3)/4)"
	$ffmpeg -f lavfi -i "aevalsrc='0.12*sin(2*PI*$pitch*mod(t,0.25))*sin(4*PI*mod(t,0.25))':s=48000:d=$seconds" \
		-map 0:a -c:a libopus -b:a 24k -vbr off -frame_duration 20 -f data "data/$1.opus"
}

generate_clip 0 A 170 104 262
generate_clip 1 B 108 172 294
generate_clip 2 C 124 88 330
generate_clip 3 D 168 150 349
