#!/bin/sh
# Stops the servers and the relay on removal. Keys in /etc/meshrelay and recordings in /var/lib/meshrelay stay.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl stop 'meshrelay-server@*.service' meshrelay-relay.service || true
fi
