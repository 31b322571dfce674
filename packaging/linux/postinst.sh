#!/bin/sh
# Creates the servers' account. It restarts nothing, since an upgrade must not interrupt a meeting.
set -e
[ "$1" = configure ] || exit 0
if ! getent passwd meshrelay >/dev/null; then
	useradd --system --user-group --home-dir /var/lib/meshrelay --shell /usr/sbin/nologin meshrelay
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload || true
fi
