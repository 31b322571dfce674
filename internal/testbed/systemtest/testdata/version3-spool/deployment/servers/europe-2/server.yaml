# Configuration of one meshrelay server. Paths are relative to this file. Start it with: meshrelay
# server --config server.yaml

# Version of this file's format.
version: 1
# This server's name in the deployment file.
name: europe-2
# The deployment, which all servers share.
deployment_file: ../../deployment.yaml
# This server's secret keys.
key_file: server.key
# Holds the recording and control state of every meeting.
data_directory: data
# Local addresses. An empty one uses the advertised port: for UDP on the advertised IP address if
# this host has it, and otherwise on all addresses. Set them behind a port forward.
listen:
  # [HOST]:PORT of the pages and the TCP fallback.
  http: ""
  # IP:PORT for ingest_address.
  ingest: ""
  # IP:PORT for each of cell_addresses.
  cells: []
  # IP:PORT, UDP and TCP, for browsers that watch without the agent. The default port is that of
  # ingest_address plus 1000. Browsers are told the IP address of ingest_address and this port.
  webrtc: ""
  # [HOST]:PORT of Prometheus metrics, over plain HTTP without authentication. Empty turns them off.
  metrics: ""
# Certificate for the host name of the server's https URL, in PEM. A renewed file is read without a
# restart. Leave both empty for an http URL, or behind a proxy that terminates TLS.
tls:
  certificate_file: ""
  key_file: ""
  # PEM certificates to trust for the other servers' URLs, besides the system's. Empty trusts the
  # chain in certificate_file.
  ca_file: ""
# Set it if only a reverse proxy can reach listen.http, and it sets X-Forwarded-For. Without it,
# pages behind that proxy cannot share.
trust_forwarded_for: false
# Server name to IP:PORT, where this server reaches another at an address other than its
# ingest_address, as over a private backbone.
server_addresses: {}
# If true, the meeting is live from the start with every speaker on stage, and needs no producer.
start_live: false
# CSV file with the columns subnet, site, region and peering (on, off or receive-only). Every server
# needs the same copy. Without one, offices are found by their public address.
subnet_map_file: ""
# Sign-in by OpenID Connect, as an alternative to personal links.
sign_in:
  # Issuer URL of the identity provider. Empty turns sign-in off.
  issuer: ""
  # Register the redirect URI SERVER_URL/sign-in/callback for this client.
  client_id: ""
  # File that holds the client secret. Empty for a public client.
  client_secret_file: ""
  # PEM certificates to trust for the provider, besides the system's.
  ca_file: ""
  # Copy of authority.key. With it this server can issue tokens of every role.
  authority_key_file: ../../authority.key
  # Copy of the speakers.csv that 'meshrelay token' keeps. A speaker must be listed in it. It is read
  # at each sign-in.
  speakers_file: ../../speakers.csv
  # Scopes besides openid. Some providers send groups only for the scope 'groups'.
  scopes: [email, profile]
  # Claim that identifies a person. Users must not be able to edit it.
  subject_claim: email
  # Claim that lists a person's groups or roles. Dots select a nested claim, as in realm_access.roles.
  groups_claim: groups
  # Validity of the meeting token. It must outlast the meeting.
  token_lifetime: 12h0m0s
  # Who may take each role: 'group:NAME', 'subject:ID', 'domain:EMAIL_DOMAIN' or 'everyone'. An empty
  # list admits nobody.
  roles:
    attendee: []
    speaker: []
    producer: []
    operator: []
