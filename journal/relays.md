# Relays for a hot owner

## The problem

At 400 nodes, a thousand producers send the hot partition's owner 45,000 appends a second, nearly each in a packet of its own. The owner's
machine runs out of packets while most of its cores are idle. On our virtual machines, whose traffic goes through a tunnel with one thread, even a
bare C server does. No tuning of the owner helps, so the appends have to be gathered on other machines.

## The two designs

Both were built and run on the same machines.

- **Everything through gateways.** Each producer's machine runs a [gateway](gateway.md), and Cleave's client sends it all appends. It is in
  commit `668b723`, and was removed in `78f4580`.
- **Relays only for hot owners.** A hot owner names up to twelve other nodes, and clients send it their appends through one of those. Quiet owners
  are reached directly.

The model had 160 nodes on 20 VMs of 8 cores, the whole hot partition, 1,000 producers and 145,000 appends a second. Each column is one run of 22 s
on the same machines, within 20 minutes, and every run kept every promise. The relays' builds carried tracing code, and were earlier than the final one.

| | relays | relays | relays | gateways | 504c91a |
| --- | ---: | ---: | ---: | ---: | ---: |
| hot topics' p50, ms | 10 | 12 | 13 to 34 | 18 | 13 to 27 |
| a typical second's p99 on the hot topics | 21 | 31 | 48 | 70 | 40 |
| the same on the other topics | 28 | 37 | 40 | 81 | 45 |
| worst second from the split on | 124 | 79 | 180 | 81 | **48** |
| server cores, gateways included | 37 | 40 | 43 | 41 | 36 |

We kept relays. Gateways doubled the p99 of the 70% of appends that had no problem, and have to be deployed. They were better in the cutover's own
second, because a gateway's one connection hides the change of owner. At this size the old code still coped, and had the best worst second of all.
It is at full size that it doesn't: see [the runs at 400 nodes](runs-at-scale.md).

## How a relay works

The relay's Kafka front checks the batches as it would its own, which takes that work off the hot machine too. `RelaySender` packs the requests of
2 ms into one peer message. `RelayReceiver` submits each with its client's own ring version, so the first promise is enforced where it always was. The
answer carries the owner's newer ring, since the relay's own may be seconds old.

We first meant to forward Kafka frames over a client connection. Peer messages won on paper: the owner parses less, no token has to be passed on, and
the logic is in `core`, where the simulator runs it. Three runs in ten of the simulator use relays.

**A relay can deliver a request arbitrarily late**, after its client has given up and sent it another way. Sequence numbers make that harmless,
with two exceptions. A producer's first batch would be welcome in a deleted topic's next life, and any first batch would be after the producer has been
forgotten. So the owner's advice carries a ticket with its own clock's reading. It turns away a ticket that is over 10 s old, and a first batch whose
topic was deleted after the ticket was issued.

**A repeated message is ignored**, not answered again. The repeat might be refused where the first was stored, and the client would believe the refusal.

## What we had wrong

- **That the steady state was the hard part.** Relays halved the typical p99 at once, and made the cutover's second worse: 272, 494 and 160 ms on
  seven machines, against 89. Traces showed both owners' logs and queues to be fine. The time went to a cold taker that got a thousand direct clients
  and then a thousand new connections to twelve cold relays. Children now rank relays by their seeded range, so they name their parent's. The giver
  passes its takers' tickets on, so a client stays on its relay. `RelayWarmup` runs the code once at start.
- **That a slow relay should be left at once.** Clients gave one 150 ms and then went directly. At a cutover all relays are slow together, so a
  thousand clients turned on the owner, and the worst second at full size was 1,081 ms. They now wait 600 ms and try another relay first. The next run on
  the same machines had 664. The price is that a frozen relay costs a twelfth of the hot appends 600 ms.
- **That the client's long waits could go.** With them removed and relays off, the hot topics' p50 at full size was 420 ms. An heir gets direct
  traffic until it has named relays, so the waits stay for direct appends. Relayed ones don't have them.
- **That requests a second say when relays are needed.** Clients send a swamped owner fewer and fuller requests. In one full-size run the rate so stayed
  under the limit, and the owner had a p50 of 200 to 600 ms for the whole run up to its split. Appends are now counted, up to eight in a request.
- **That relays would at worst be harmless.** On one machine they spare no packet. In one pair of runs of `mixed-traffic.yaml` the split's second had a
  p99 of 399 ms with them and 97 without, and they cost two cores. A cluster on the loopback address now leaves them off by default. Machines with
  a fast network card may want them off too, or a higher `relay.above`; we have none to try.
- **That a message for each append would do.** With Protocol Buffers, the owner's receiving thread took 0.2 cores for 22,000 appends a second, as much
  as storing them. Packed by hand, it takes about that for 45,000. These were different runs, not alternated.
- **That relays would make the fleet's special settings needless.** With the shipped ZGC and a linger of 5 ms, the model's worst second was 141 ms and
  it used 48 cores, against 79 and 40 just before. The lab still gives machines with a core for each node G1 and 20 ms.

## Coalescing wake-ups

Half of a client's CPU for a lone append is the kernel's, and a fifth is its thread going to sleep and waking. We had busy event loops look for work
every 300 µs instead. In four alternated pairs on 8-core VMs the client used 4% less, 4% more, 3% more and 9% less than 504c91a, and the median wait rose by
0.4 ms or more. It is in commit `8ccb406`, and was removed in `689d2a2`.

## What was left

The destination's first second was still the worst. [A later entry](cold-destination.md) follows that up, and [another](slow-owner.md) makes relays wait for an owner that is behind.
