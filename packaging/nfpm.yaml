# The Debian package. scripts/build-dist.sh sets the variables.
name: meshrelay
arch: ${PACKAGE_ARCH}
version: ${PACKAGE_VERSION}
version_schema: none
section: net
priority: optional
maintainer: The meshrelay project <meshrelay@example.com>
description: |
  Live meeting relay through a mesh of its attendees
  One binary is the regional server, the office relay, the attendee and speaker
  agents and the operator's tools. No service starts until it is
  configured and enabled.
depends: [ca-certificates, passwd]
suggests: [ffmpeg]
contents:
  - src: ${PACKAGE_DIRECTORY}/meshrelay
    dst: /usr/bin/meshrelay
    expand: true
    file_info: {mode: 0755}
  - src: packaging/linux/meshrelay-server@.service
    dst: /usr/lib/systemd/system/meshrelay-server@.service
    file_info: {mode: 0644}
  - src: packaging/linux/meshrelay-relay.service
    dst: /usr/lib/systemd/system/meshrelay-relay.service
    file_info: {mode: 0644}
  - src: packaging/linux/meshrelay-agent.service
    dst: /usr/lib/systemd/user/meshrelay-agent.service
    file_info: {mode: 0644}
  - src: packaging/linux/60-meshrelay.conf
    dst: /usr/share/doc/meshrelay/examples/60-meshrelay.conf
    file_info: {mode: 0644}
  - src: packaging/agent.yaml
    dst: /usr/share/doc/meshrelay/examples/agent.yaml
    file_info: {mode: 0644}
  - src: ${PACKAGE_DIRECTORY}/THIRD-PARTY-NOTICES.txt
    dst: /usr/share/doc/meshrelay/THIRD-PARTY-NOTICES.txt
    expand: true
    file_info: {mode: 0644}
  - src: packaging/monitoring/*
    dst: /usr/share/meshrelay/monitoring/
    file_info: {mode: 0644}
  - src: docs/
    dst: /usr/share/doc/meshrelay/
    type: tree
  - dst: /etc/meshrelay
    type: dir
    file_info: {mode: 0755}
scripts:
  postinstall: packaging/linux/postinst.sh
  preremove: packaging/linux/prerm.sh
