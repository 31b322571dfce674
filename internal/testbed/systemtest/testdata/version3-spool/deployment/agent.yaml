# Managed configuration of the meshrelay agent on laptops. Paths are relative to this file.
# Command-line flags take precedence.

# Version of this file's format.
version: 1
# URLs of the servers that publish the deployment. An agent that is started without a link joins
# only meetings of this deployment.
servers:
  - http://127.0.77.1:7480
  - http://127.0.77.2:7480
  - http://127.0.77.3:7480
# A copy of deployment.yaml to use instead of asking the servers.
deployment_file: ""
# PEM certificates to trust for the servers' https URLs, besides the system's.
ca_file: ""
# Region to join if the token names none. Empty selects the nearest.
region: ""
# Loopback address of the agent's pages. Meeting links lead to the default.
listen_http: 127.0.0.1:7390
# IP:PORT for servers and peers. Empty selects a free port on all local addresses.
listen_udp: ""
# Ceiling on the upload to other attendees: a rate such as 2Mbps, 'unlimited', or 'off' to share
# nothing. The agent yields to other traffic in any case.
upload_limit: unlimited
# Lets an idle agent join silent rehearsals, for which it asks a server about once a minute. It
# admits to no meeting. Empty keeps the agent out of rehearsals.
rehearsal_token: mr1_AQAA_tHKyg4MKHJlaGVhcnNhbHMpBmFnZW50cwAAGNGzdI7juueQOVzHkBz7rVCHJLsGJ75X0MuQ3DOp1GnSdVTOCXJMsPyF-S1ISqo7nYr5uZI_NwAG_1xrnftWDA
