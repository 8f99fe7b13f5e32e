# Real names, addresses and machines

## The problem

Every test used numbers on IPv4, in English, with an ordinary temporary folder. Independent testing with a name server of its own, in network namespaces, found six faults at 5ad369d.

| the machine or network | what happened |
| --- | --- |
| A name has three addresses, and the first is down. | The Java client, the commands and a gateway found nothing. |
| A node comes back under its name at a new address. | Appends through a gateway waited for 15 s, since the JVM keeps an answer for 30. |
| One DNS packet is lost. | All of a gateway's appends stopped for 5 s. |
| Hosts are IPv6 addresses. | Only the lease holder answered the admin API. |
| The language is German. | A killed node was noticed only by its silence, because "refused" was translated. |
| The temporary folder is mounted `noexec`. | A node didn't start. |

## What was chosen

**Every connection by name goes through `HostNames`,** which moved to `common`. It looks names up on its own threads. It keeps to one of a name's addresses until a connection fails there, and then takes the next.
A peer counts as gone only if all of its addresses say so, and a cluster is seeded only if all addresses of each of `cluster.peers` say that they have no data.

**Cleave's own programs keep an answer for one second** (`JvmDefaults`). That alone would have made things worse: thirty times as many lookups can lose a packet, and an outage of the name server would show at once. So a name that
was found before is used as it was if the lookup fails or takes over 100 ms. A connection to an old address is harmless, since its handshake names the disk. The Java client can't change its host program's JVM, so its page names the option.

**`Address` writes an IPv6 host in brackets.** Either spelling is taken, and brackets are removed for Kafka's clients and for certificates.

**The launchers set `LC_MESSAGES=C`.** RocksDB's errors and the store's quieter logging depend on English texts too. Reading further showed that Java takes its digits and its decimal point from the locale, so the programs also set theirs to the root locale.

**Native libraries are unpacked elsewhere if the temporary folder forbids execution.** Besides RocksDB that concerns Snappy and Zstandard, whose batches would have been refused, and Netty's epoll, which would have been
replaced in silence by sockets without `TCP_USER_TIMEOUT`.

## What else was considered (argued, not built)

| option | why not |
| --- | --- |
| taking a name's addresses in strict turn | a node that listens on only one of them would refuse every other connection |
| trying IPv6 and IPv4 addresses alike | an unreachable IPv6 address would keep a probe from ever saying that a process has gone |
| Netty's own DNS client | it honours TTLs, but bypasses the system's ways of finding names, and is another library |
| an address's number in HTTPS URLs | the certificate would be checked against the number and not the name |
| removing brackets when an address is parsed | a store member compares its list with its record, and would take an upgrade for a move of the whole store |
| matching the error's number | Java's sockets and RocksDB don't give it |
| always unpacking in `data.dir` | that may be `noexec` too, and clusters that work today would stop |

## Limits

The client of a stock BookKeeper cluster, Kafka's client in the commands, and ZooKeeper's connections between members look names up by themselves. A name's very first lookup still takes 5 s if its packet is lost, though it holds up nothing else.
