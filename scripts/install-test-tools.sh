#!/bin/sh
# Installs the programs that the tests need and that are not on PATH.
# Usage: install-test-tools.sh TOOLS_DIRECTORY, whose bin directory the caller has put on PATH.
set -eu
tools_directory=$1

has_program() { command -v "$1" >/dev/null 2>&1; }

# The WHIP muxer first appeared in ffmpeg 8.
has_whip_muxer() { "${MESHRELAY_FFMPEG:-ffmpeg}" -hide_banner -muxers 2>/dev/null | grep -q ' whip '; }

if ! has_whip_muxer && has_program micromamba; then
	micromamba create --quiet --yes --prefix "$tools_directory/conda" --override-channels --channel conda-forge 'ffmpeg>=8'
	mkdir -p "$tools_directory/bin"
	ln -sf ../conda/bin/ffmpeg ../conda/bin/ffprobe "$tools_directory/bin"
fi

packages=
has_program "${MESHRELAY_CHROMIUM:-chromium}" || packages="$packages chromium"
has_program ffprobe || packages="$packages ffmpeg"
has_program "${MESHRELAY_NGINX:-nginx}" || has_program /usr/sbin/nginx || packages="$packages nginx"
if [ "$(uname -s)" = Linux ]; then
	/usr/bin/python3 -I -c 'import pocketsphinx' 2>/dev/null && [ -d /usr/share/pocketsphinx/model/en-us ] || packages="$packages python3-pocketsphinx pocketsphinx-en-us"
	apertium -l 2>/dev/null | grep -q eng-spa || packages="$packages apertium-eng-spa"
	has_program espeak-ng || packages="$packages espeak-ng"
fi
# The tests in network namespaces run only as root on Linux.
if [ "$(uname -s)" = Linux ] && [ "$(id -u)" = 0 ]; then
	has_program nft || packages="$packages nftables"
	# Firefox needs an audio device, and decodes H.264 with the system's libavcodec.
	has_program firefox-esr || packages="$packages firefox-esr ffmpeg"
	# Unlike that of conda-forge, the system's ffmpeg sends SRT.
	has_program /usr/bin/ffmpeg || packages="$packages ffmpeg"
	has_program WebKitWebDriver || packages="$packages webkit2gtk-driver gstreamer1.0-libav gstreamer1.0-plugins-bad"
	has_program xvfb-run && has_program xauth || packages="$packages xvfb xauth"
	has_program pulseaudio || packages="$packages pulseaudio"
	has_program tc && has_program ip || packages="$packages iproute2"
	has_program strace || packages="$packages strace"
else
	echo "The tests through real NATs will not run: they need root on Linux." >&2
fi

if [ -n "$packages" ]; then
	if ! has_program apt-get; then
		echo "The tests need these programs on PATH; install them and run make test again:$packages" >&2
		exit 1
	fi
	sudo=
	[ "$(id -u)" = 0 ] || sudo=sudo
	echo "Installing:$packages"
	$sudo apt-get update -qq
	# shellcheck disable=SC2086 # The list is split into words on purpose.
	$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends $packages >/dev/null
fi

# Installing Debian's package would start a service, so only its two programs are unpacked.
if ! has_program promtool || ! has_program prometheus; then
	mkdir -p "$tools_directory/bin" "$tools_directory/prometheus"
	if has_program apt-get && (cd "$tools_directory/prometheus" && apt-get download -qq prometheus && dpkg -x prometheus_*.deb . && rm ./*.deb); then
		ln -sf ../prometheus/usr/bin/promtool ../prometheus/usr/bin/prometheus "$tools_directory/bin"
	else
		echo "The tests of the alerts will not run: they need prometheus and promtool on PATH." >&2
	fi
fi

# Debian gives only root a PATH with /usr/sbin.
if ! has_program nginx && has_program /usr/sbin/nginx; then
	mkdir -p "$tools_directory/bin"
	ln -sf /usr/sbin/nginx "$tools_directory/bin"
fi

has_whip_muxer || echo "The test of WHIP encoders will not run: it needs ffmpeg 8 or later. Install micromamba, or set MESHRELAY_FFMPEG." >&2
