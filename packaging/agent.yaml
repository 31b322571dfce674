# Example of the managed configuration for laptops. `meshrelay init` writes one that lists your
# servers and explains every key. docs/operations/deployment.md gives its path on each system.
version: 1
servers:
  - https://meet-eu-1.example.com
  - https://meet-eu-2.example.com
upload_limit: unlimited
