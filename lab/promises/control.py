"""Watches what the clients' own record doesn't show: the table's versions, the ring, the course of each split, a group's commits, and topics
that are made with several partitions. `check` judges that part of the record."""
import itertools
import time
from collections import defaultdict
from collections.abc import Callable

import wire
from record import Event, Findings
from rig import Cluster, now, spawn, until

VERSIONS = ("fence", "table_version", "ring_version")
SUCCESSORS = {"INTENT": ("CUTOVER", "DONE", "ABORTED"), "CUTOVER": ("DONE",), "DONE": (), "ABORTED": ()}
MOST_SECONDS_OPEN, WIDTH = 210, 5


class Witness:
    def __init__(self, cluster: Cluster, committed_topic: str) -> None:
        self.cluster, self.log, self.committed_topic = cluster, cluster.log, committed_topic
        self.phases: dict[int, str] = {}
        self.shaping = 0
        self.editing = True
        for work in (self.watch_table, self.commit, self.shape, self.watch_shape):
            spawn(work)

    def watch_table(self) -> None:
        while True:
            status, ring, splits = (self.cluster.api(path) for path in ("status", "partitions", "splits"))
            if status.get("may_be_old") is False:
                idle = [node["id"] for node in status["nodes"] if node["live"] and not node["partitions"]]
                self.log("table", cluster=status["cluster_id"], idle=idle, **{name: status[name] for name in VERSIONS})
            if isinstance(ring, list):
                self.log("ring", ranges=[(int(partition["first"], 16), int(partition["last"], 16)) for partition in ring])
            for split in splits if isinstance(splits, list) else []:
                if self.phases.get(split["id"]) != split["phase"]:
                    self.phases[split["id"]] = split["phase"]
                    self.log("phase", id=split["id"], phase=split["phase"].upper())
            time.sleep(0.5)

    def await_splits(self) -> None:
        if not until(lambda: bool(self.cluster.api("status").get("open_splits") == 0), MOST_SECONDS_OPEN):
            self.log("wrong", what="a split stays open", problems=self.cluster.problems())

    def at_coordinator(self, request: wire.Request, number: int) -> wire.Answer:
        """Directly or through the gateway, each time over a new connection."""
        first = self.cluster.gateway if number % 3 == 0 else self.cluster.nodes[number % len(self.cluster.nodes)]
        found = wire.call(first.kafka, wire.coordinator("witness"))
        return wire.call(found["at"], request) if found["e"] == 0 else {"e": None}

    def commit(self) -> None:
        """Repeats each commit until it is acknowledged. After the last it goes on reading, through the final restart."""
        offset, tries = 0, itertools.count()
        while True:
            if self.editing:
                offset += 1
                while self.at_coordinator(wire.commit("witness", self.committed_topic, offset), next(tries))["e"] != 0:
                    time.sleep(0.1)
            for _ in range(2):
                time.sleep(0.1)
                if (answer := self.at_coordinator(wire.committed("witness", self.committed_topic), next(tries)))["e"] == 0:
                    self.log("committed", acknowledged=offset, got=answer["o"], wall=time.strftime("%T"))

    def shape(self) -> None:
        while self.editing:
            self.shaping += 1
            for request, done_before in ((wire.create(f"shape{self.shaping}", WIDTH, {}), 36), (wire.delete(f"shape{self.shaping}"), 3)):
                if not until(lambda: wire.call(self.cluster.gateway.kafka, request)["e"] in (0, done_before), 300):
                    self.log("wrong", what="a change to a topic was never finished", t=self.shaping)
                time.sleep(0.5)

    def watch_shape(self) -> None:
        for host in itertools.cycle(self.cluster.hosts):
            name, t0 = f"shape{self.shaping}", now()
            if (answer := wire.call(host.kafka, wire.partitions(name)))["e"] == 0:
                self.log("shape", t=name, t0=t0, host=host.name, partitions=answer["partitions"], wall=time.strftime("%T"))
            time.sleep(0.05)


def check(kinds: dict[str, list[Event]], found: Findings) -> None:
    for earlier, later in itertools.pairwise(kinds["table"]):
        if later["cluster"] != earlier["cluster"] or any(later[name] < earlier[name] for name in VERSIONS):
            found["the table's versions went back"].append(later | {"after": earlier})
    for ring in kinds["ring"]:
        if [first for first, _ in ring["ranges"]] + [1 << 64] != [0] + [last + 1 for _, last in ring["ranges"]]:
            found["the ring has a gap or an overlap"].append(ring)
    courses = defaultdict(list)
    for step in kinds["phase"]:
        courses[step["id"]].append(step)
    for id, steps in courses.items():
        if any(later["phase"] not in SUCCESSORS[earlier["phase"]] for earlier, later in itertools.pairwise(steps)):
            found["a split was undone"].append({"id": id, "steps": steps})
    for order in kinds["order"]:
        if order["id"] and all(SUCCESSORS[step["phase"]] for step in courses[order["id"]]):
            found["a split was forgotten, or never ended"].append(order | {"steps": courses[order["id"]]})
    for read in kinds["committed"]:
        if read["got"] != read["acknowledged"]:
            found["an acknowledged commit was lost or went back"].append(read)
    for shape in kinds["shape"]:
        if shape["partitions"] != WIDTH:
            found["a client saw half a topic"].append(shape)


def summarize(kinds: dict[str, list[Event]]) -> None:
    ends = [step["phase"] for step in kinds["phase"]]
    idle = [set(table["idle"]) for table in kinds["table"]]
    print(f"{len(idle)} looks at the table, under {len({table['fence'] for table in kinds['table']})} fences;",
          f"{ends.count('DONE')} changes done and {ends.count('ABORTED')} aborted; {kinds['committed'][-1]['acknowledged']} commits;",
          f"{len({shape['t'] for shape in kinds['shape']})} topics seen whole;",
          f"{len(idle[0])} nodes began without partitions, and {sum(any(node not in later for later in idle) for node in idle[0])} of those left that state")


def spoil_last(kind: str, **fields: object) -> Callable[[list[Event]], object]:
    return lambda record: next(event for event in reversed(record) if event["k"] == kind).update(fields)


def undo_split(record: list[Event]) -> None:
    record.append(next(event for event in record if event.get("phase") == "DONE") | {"phase": "ABORTED"})


PLANTS = {
    "the table's versions went back": spoil_last("table", ring_version=0),
    "the ring has a gap or an overlap": spoil_last("ring", ranges=[(0, 5), (7, (1 << 64) - 1)]),
    "a split was undone": undo_split,
    "a split was forgotten, or never ended": spoil_last("order", id=10 ** 9),
    "an acknowledged commit was lost or went back": spoil_last("committed", got=0),
    "a client saw half a topic": spoil_last("shape", partitions=WIDTH - 1),
}
