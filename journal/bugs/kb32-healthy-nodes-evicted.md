# A healthy node that is held up for a second is evicted

Status: settled.

The authors saw it in [runs at scale](../runs-at-scale.md), on saturated machines and in cold starts.

**Cause.** A process that waits for a core or for its collector is as silent as a frozen one, and failovers are promised within about a second.
No detector can keep that promise and also spare every such node. A machine that has lately been slow, and a cluster whose load has doubled, already get more time.

Evictions that had other causes were mended: of [heirs as the store returned](heirs-evicted-as-store-returns.md), of [busy heirs](busy-heirs-evicted.md) and [by one request](one-produce-evicts-node.md).
Two losses of a silent, hot machine took 2.7 and 5.2 s at 400 nodes. That can't be repeated on one machine, and wasn't.

**Test.** `MachineHealthTest.aHealthyNodeThatIsHeldUp…`.

**How it was settled.** It is the price of failing over in a second, and loses nothing. So it is [documented as behaviour](../../docs/internals/failover.md#detecting-a-failure), and the test asserts it.
