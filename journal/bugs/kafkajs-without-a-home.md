# A short cut left kafkajs without a home, and a later move lost confirmed records

Status: fixed.

**Found by** independent testing, with a script that showed it in three runs of three.

**How it showed.** One producer of six was told that 10 records were stored which weren't, and 90 to 340 others were stored twice.

**Cause.** A node that was cut off when its first such client came found no home for it, and showed it the owners. That was meant for nodes behind address translation, which can never reach the addresses that they advertise.
kafkajs kept that metadata, and at the next move repeated a send among several brokers, which [loses records](kafkajs-send-vanishes.md).

**Fix.** A client that needs a home and gets none has its connection closed, and asks again. A failed probe is remembered for 1 s instead of 5, so that its retries last long enough.

That alone would have locked these clients out of every cluster behind address translation, such as one container with a mapped port. So a node that can't reach the advertised addresses now dials each node's host for peers,
at the port on which that node says that it listens (`InnerAddresses`). Such clusters had the same loss without any fault, and now have homes.

| other option | verdict |
| --- | --- |
| A setting that allows the owners to be shown. | It would turn a safeguard off, and those clusters would still lose records. |
| Put the inner address into the table. | It would need a format level, and so wouldn't help until that is raised. |
| Always dial the inner address. | A firewall may leave only the advertised one open. |

**Tests.** `HomelessClientsTest` and `TranslatedAddressesIT`.
