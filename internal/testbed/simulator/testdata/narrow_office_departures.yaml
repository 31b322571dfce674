# The large office loses its relays and its video, and is then promoted again.
extends: narrow_office.yaml
name: narrow-office-departures
events: [{at: 2s, action: leave, select: {share: 10%, order: top_uploaders}, silent: true}]
