# Certificates by ACME

## The problem

Servers that exist for one day need a certificate at boot, with no command. Ordering one is plumbing. The hard part is `link_url`: that name leads to any of 18 servers,
so the authority's challenge reaches the ordering server once in 18 times. Let's Encrypt also validates from several networks, which must agree.

## The choice

Each server has its own account, and one certificate with its own and the shared name. It answers HTTP-01 on port 80. If a request under the shared name has a token that it does not know,
it asks all other servers, and returns an answer that one has signed with its key of `deployment.yaml`. They have no TLS yet, and without the signature anybody between two servers could get the name.
It never relays for its own name, so one server cannot get another's.

The protocol is `acmez`. The manager only keeps one file current, and the existing cache reads it as it reads an operator's. The account key is derived from the server's signing key, so an empty disk keeps the account.

## Options

None of these was built. The limits are Let's Encrypt's as I know them, and were not checked against the service.

| Option | Why not |
| --- | --- |
| `autocert` or CertMagic, which also renew | They order one certificate for each name. 18 identical ones for the shared name exceed the limit of five a week, and sharing one needs common storage and a lock before any server has TLS. |
| One account key on all servers, which answer any token without state | No relay is needed. But a retired or stolen server could get every name until that key is replaced everywhere. |
| TLS-ALPN-01, with no port 80 | The answer is a certificate for a token that the request does not carry, so it has to be pushed to all servers before each validation. |
| DNS-01 | It needs a provider's API and its credentials on every server. |

A failed order with both names is followed by one for the own name, but only if the server has no valid certificate. Otherwise one stopped server behind the shared name would keep others from starting,
or a renewal would drop a name that still works.

## Tests

Pebble runs in a network namespace, with its validation on. Removing the signature check, or relaying for the own name, each fails `TestSharedNameIsValidatedOnlyThroughAServerThatListsTheSibling`.
The tests use IP addresses as names, so no DNS name has been validated. Renewal information (RFC 9773) and external account bindings are not implemented.
