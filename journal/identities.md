# A company's identities

Independent testing as a new user found that only PLAIN with a static token worked, and that a shared bootstrap name failed, because a host's certificate has one name and its authority may sign nothing else.
[The manual](../docs/operating/identities.md) has what was built.

## The certificate for clients

Gateways, home nodes and `cleave` dial the same port as applications do, and trust the cluster's authority.

| option | outcome |
| --- | --- |
| A second port | Not built. Every address in the table and in Metadata would need a twin. |
| Gateways trust the company's authority too | Not built. A lapsed company certificate would then cut gateways and home nodes off. |
| A special server name (SNI) | Not built. Proxies route by it. |
| A caller that trusts one authority names it by ALPN | Built. It needs no option, and older servers ignore it. |

## From an identity to a scope

| option | outcome |
| --- | --- |
| The token of the same name | Not built. Whoever got a certificate for `CN=client` would have had the first token, which opens everything. |
| A digest of the identity in place of the secret's | Not built. It needs no new format, but a list couldn't show it, and a revoked identity could never return. |
| A file on each server | Not built. A withdrawal wouldn't reach all at once. |
| A list on the token, in the table | Built, at level 8. |

SCRAM's keys could have been derived from the SHA-256 that the table has, since HMAC hashes a key of over 64 bytes first. That would have made the digest a password, so a verifier is stored instead.

## Through a gateway

A gateway had logged in to the nodes with its client's token. With a certificate or SCRAM it has nothing to pass on.
Passing a JWT on would work, but takes a set of connections for each JWT, and closes them at each expiry, when a producer without idempotence stores its records twice.

So the process that a client reaches checks the credential, ends the connection when that ends, and signs a voucher for the identity. The nodes take the voucher as they take a token.
A node's own clients go the same way, which also serves those that have a home node. The price is that a gateway's key is worth every identity, so nodes believe only the gateways that they list.

## Smaller choices

- Renewal on an open connection (KIP-368) was built for the same reason: librdkafka's default producer isn't idempotent, and providers' tokens often last five minutes.
- A client with an allowed certificate is admitted before its ApiVersions is read. Java sends that only once without SASL, and the check of which node it meant would have been lost.
- Known keys stay valid while the provider is away. Refusing every new connection would have stalled the clients that are in, whenever a partition moved.
- jose4j checks JWTs, as in Kafka's broker, and Kafka's own classes have SCRAM's messages and formulas. Its `ScramSaslServer` was tried first, and refused Debian's kcat, whose librdkafka repeats its nonce. Kafka's parser of OAUTHBEARER's message isn't used, and SCRAM's gets 512 bytes at most, since their patterns recurse on what a stranger sends.

## In the simulation

The decisions were first spread over classes with threads, files and the system's clock. They are now in `core/access`: `ProviderKeys` for signers, fetches and outages, `Proof` for expiry and renewal, `CertificateTrust` for lists of revocations, `ValidTokens` for the way to a token, and `Admissions` for revocation.
The cryptography, SASL's messages, the reading of files and gateways' vouchers stay outside, and only `CredentialsIT` and `IdentitiesIT` run them.

One seed in eleven of the combined simulation has `CompanyClients`. They log in at any node and renew, while the provider rotates its keys and goes away, an operator changes their tokens, and the usual faults run.
Others show certificates, whose revocations reach each node at its own time, or log in by SCRAM, with a password that may change between the challenge and its answer.
It passed at once, so safeguards were taken out in turn, with up to 1,000 seeds, of which 91 have logins. `server/planted-bugs` has the patches.

| without | first seed that failed |
| --- | ---: |
| a new key makes the node ask the provider | 5 |
| the keys stay through an outage | 16 |
| a renewal is for the same identities | 16 |
| a disallowed identity ends the account | 49 |
| a withdrawn key ends its proofs | 71 |
| another scope ends the account | 16 |
| a new list of revocations is heeded at once | 5 |
| a revoked token isn't valid | none, since a revocation also empties the token's scope and identities; `KeysTest` asserts it |

A later trial followed the manual with three processes, whose files all had a byte order mark and Windows' line ends, and whose variables ended in line breaks. No secret was in a log or a data folder afterwards.

| it found | now |
| --- | --- |
| [A joined list of revocations could be passed over](bugs/joined-revocations-are-dropped.md). | It is read, or the file is refused. |
| A key set with a byte order mark let no OAuth client in. | The mark is dropped. |
| A subject with `organizationIdentifier` was refused, with the advice to write it as it had been written. Java knows few attributes by name, and compares the others' encodings. | The message and the manual name the options of openssl that print every attribute's number and bytes. |

Settings, PEM files, lists of revocations and key sets were also tried as editors save them, in 81 variants. `TRUE` and `AUTO` were refused, and are now taken. A key of an unknown type is passed over, as RFC 7517 asks.
