# The meshrelay deployment. It holds no secret: servers publish it to agents. Every server needs the
# same copy, and a SIGHUP after a change. Keep the order of the regions.

# Version of this file's format.
version: 1
# Name of the first meeting. A token is valid for one meeting, and each meeting has its own
# recording. Once meshrelay meeting has started another, the servers ignore this key.
meeting: all-hands
# What the pages call the meeting, such as 'Q3 all-hands'. Empty shows its name.
title: ""
# Public key that identifies the deployment. It verifies tokens unless token_keys is set.
authority_key: qkG+3J5Fa99hAJlAK8zzm7I1yanBUhNLpWb4Y0/jSWw=
regions:
  - name: europe
    # A chunk is saved once two servers of the speaker's region hold it. Three keep saving while one is
    # down.
    servers:
      - name: europe-1
        # Number from 1 to 32 that identifies the server in its region. Never change it.
        id: 1
        # Base URL of the server's pages and TCP fallback.
        url: http://127.0.77.1:7480
        # UDP address at which speakers and other servers reach the server.
        ingest_address: 127.0.77.1:7400
        # UDP addresses at which attendees reach the server. Each is one cell. The server uses as many as
        # its audience needs and its cores allow.
        cell_addresses: ['127.0.77.1:7401', '127.0.77.1:7402', '127.0.77.1:7403', '127.0.77.1:7404', '127.0.77.1:7405', '127.0.77.1:7406', '127.0.77.1:7407', '127.0.77.1:7408', '127.0.77.1:7409', '127.0.77.1:7410', '127.0.77.1:7411', '127.0.77.1:7412', '127.0.77.1:7413', '127.0.77.1:7414', '127.0.77.1:7415', '127.0.77.1:7416']
        # Public halves of the keys in server.key.
        static_key: V+uXzGS0nEXrFsDQz7Zf4t4qy9tmQVsNABQBYqrTgGc=
        signing_key: ddV658zXNaHHUwviKgZ79UxRSp1lKu1hodDv6netzRk=
      - name: europe-2
        id: 2
        url: http://127.0.77.2:7480
        ingest_address: 127.0.77.2:7400
        cell_addresses: ['127.0.77.2:7401', '127.0.77.2:7402', '127.0.77.2:7403', '127.0.77.2:7404', '127.0.77.2:7405', '127.0.77.2:7406', '127.0.77.2:7407', '127.0.77.2:7408', '127.0.77.2:7409', '127.0.77.2:7410', '127.0.77.2:7411', '127.0.77.2:7412', '127.0.77.2:7413', '127.0.77.2:7414', '127.0.77.2:7415', '127.0.77.2:7416']
        static_key: eccNI/eBFclCJ4Kuwt7dpWaEBhDuZ5hT0w90M8dKUjY=
        signing_key: poUf4rT7iczaCjdb6AL7GvDn0LOD1Ay5o2EF+VJ0j6Q=
      - name: europe-3
        id: 3
        url: http://127.0.77.3:7480
        ingest_address: 127.0.77.3:7400
        cell_addresses: ['127.0.77.3:7401', '127.0.77.3:7402', '127.0.77.3:7403', '127.0.77.3:7404', '127.0.77.3:7405', '127.0.77.3:7406', '127.0.77.3:7407', '127.0.77.3:7408', '127.0.77.3:7409', '127.0.77.3:7410', '127.0.77.3:7411', '127.0.77.3:7412', '127.0.77.3:7413', '127.0.77.3:7414', '127.0.77.3:7415', '127.0.77.3:7416']
        static_key: PlUOJvSAdEEDkZAV/qAvGBpl7ag2nwfk5nMFlewTe2k=
        signing_key: OlQZ7dtzOWwaO2mRl+r3fuxfmi/lG2gy67yJPM+0+YU=

# The relay's settings, with their defaults. To change one, remove the comment mark from its line
# and from the lines of its parents. Agents receive the settings from the servers.
#settings:
#  playout:
#    delay: 480ms
#  layout:
#    thumbnail_count: 4
#  speaker:
#    bitrate: 1200000
#    middle_bitrate: 600000
#    max_bitrate: 4000000
#  backbone:
#    parity: true
#  cells:
#    min_group_size: 500
#    max_group_size: 2500
#    merge_delay: 30s
#  mesh:
#    scheduler: pull-ahead
#    main_stripes: 0
#    thumbnail_stripes: 2
#    second_audio: relays
#    lag_target: 110ms
#    rescue_margin: 30ms
#    max_fan_out: 24
#    disabled_defence: none
#  egress:
#    cap: 0.25
