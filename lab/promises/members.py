"""The store's members alone, with a writer at each. In every round just so many fail that the rest are a bare majority, and one of those is stopped
cleanly. It then returns with its own, an old or an empty disk, or as two processes with one address. No confirmed write may be lost."""
import signal
import subprocess
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from itertools import accumulate

from clients import compile_java, recorded
from faults import Faults
from record import Event, Findings, Log, by_kind, judge
from rig import Cluster, Host, need, now, sh, until

DEFAULTS = {"seconds": "300", "members": "3", "faults": "plain,tangled,tangled"}


class Members(Faults):
    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self.twins = {member: Host("t" + member.name, member.id, 100 + member.id) for member in cluster.nodes}
        for member, twin in self.twins.items():
            sh(f"ip -n {twin.name} addr flush eth0 && ip -n {twin.name} addr add {member.ip}/24 dev eth0")
            twin.config.write_text(member.config.read_text() + f"data.dir={twin.dir}\n")
            twin.command = [*member.command[:-1], str(twin.config)]
            self.route(member, member, *cluster.nodes, None)

    def route(self, member: Host, to: Host, *senders: Host | None) -> None:
        """Decides which of two machines gets what those send to the member's address. None stands for the clients."""
        address = subprocess.check_output(["ip", "-br", "-n", to.name, "link", "show", "eth0"], text=True).split()[2]
        for sender in senders:
            ip, device = (f"ip -n {sender.name}", "eth0") if sender else ("ip", "br0")
            sh(f"{ip} neigh replace {member.ip} lladdr {address} dev {device} nud permanent")

    def await_writes(self, members: list[Host], after: str) -> None:
        since = now()
        wanted = {member.ip + ":9620" for member in members}
        if not until(lambda: wanted <= {write["by"] for write in recorded("written") if write["t0"] > since}, 100, 1):
            self.log("wrong", what="no writes after " + after, wall=time.strftime("%T"))

    def begin(self, may_lag: bool) -> tuple[list[Host], Host, list[Host]]:
        """Gives those that are away, the one that has stopped, and those that run. These may have missed the last writes."""
        leaver, *others = self.random.sample(self.cluster.nodes, len(self.cluster.nodes))
        away, keepers = others[:len(others) // 2], others[len(others) // 2:]
        leaver.take_snapshot()
        time.sleep(0.5)
        lags = may_lag and self.random.randrange(2)
        for keeper in keepers if lags else []:
            self.victim("lag", keeper).nft("add rule inet f i tcp sport 9621 drop; add rule inet f i tcp dport 9621 drop")
            time.sleep(self.random.choice((0.3, 1, 4)))
        for member in away:
            how = self.random.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP))
            self.victim(how.name, member)
            member.stop() if how == signal.SIGKILL else member.send(how)
        if not lags:
            self.await_writes([leaver], "a minority's failure")
        self.victim("stop", leaver).stop(signal.SIGTERM)
        self.cluster.heal()
        return away, leaver, keepers

    def end(self, leaver: Host) -> None:
        self.twins[leaver].stop()
        self.route(leaver, leaver, *self.cluster.nodes, None)
        self.cluster.heal()
        for member in self.cluster.nodes:
            member.send(signal.SIGCONT)
            member.start()
        self.await_writes(self.cluster.nodes, "all had returned")
        self.note("|")

    def plain(self) -> None:
        _, leaver, keepers = self.begin(may_lag=False)
        leaver.start()
        self.await_writes([leaver, *keepers], "a clean restart")
        self.end(leaver)

    def restart(self, leaver: Host, process: Host) -> None:
        disk = self.random.choice(("own", "own", "old", "old", "empty"))
        self.victim(f"start with {disk} disk", process).stop(self.random.choice((signal.SIGKILL, signal.SIGTERM)))
        if disk != "own":
            sh(f"rm -rf {process.dir}/*" + f" && cp -a {leaver.dir}.old/. {process.dir}" * (disk == "old"))
        process.start()

    def tangled(self) -> None:
        away, leaver, keepers = self.begin(may_lag=True)
        twin = self.twins[leaver]
        sh(f"rm -rf {twin.dir}/* && cp -a {leaver.dir}/. {twin.dir}")
        if self.random.randrange(2):
            leaver.take_snapshot()
        self.restart(leaver, leaver)
        for step in self.random.sample(("wait", "wait", "restart", "twin", "twin", "swap", "swap", "cut"), 4):
            time.sleep(self.random.choice((0, 2, 5, 8)))
            if step == "restart":
                self.restart(leaver, leaver)
            elif step == "twin":
                sides: list[Host | None] = [*self.random.choice((keepers, away, away + keepers)), None]
                self.note("the twin is seen by", *sides)
                self.route(leaver, leaver, *self.cluster.nodes, None)
                self.route(leaver, twin, *sides)
                self.restart(leaver, twin)
            elif step == "swap":
                self.note("freeze", *keepers, "and bring back", *away)
                for keeper in keepers:
                    keeper.send(signal.SIGSTOP)
                for member in away:
                    member.send(signal.SIGCONT)
                    member.start()
                away, keepers = keepers, away
            elif step == "cut":
                self.link(leaver, self.random.choice(away + keepers))
                self.cluster.heal()
        time.sleep(8)
        self.end(leaver)


def check(record: list[Event]) -> Findings:
    writes, found = by_kind(record)["written"], defaultdict(list)
    times, highest = [write["at"] for write in writes], [0, *accumulate((write["version"] for write in writes), max)]
    versions = set()
    for write in writes:
        if write["version"] in versions or write["version"] <= highest[bisect_left(times, write["t0"])]:
            found["a confirmed write was lost"].append(write)
        versions.add(write["version"])
    return found


PLANTS: dict[str, Callable[[list[Event]], object]] = {"a confirmed write was lost": lambda record: by_kind(record)["written"][-1].update(version=1)}


def play(options: dict[str, str]) -> Findings:
    cluster = Cluster(options["checkout"], Log("rig"), int(options["members"]))
    addresses = [member.ip + ":9620" for member in cluster.nodes]
    for member in cluster.nodes:
        member.config.write_text(member.config.read_text() + f"roles=store\nstore.id={member.id}\nstore.members={','.join(addresses)}\n")
        member.start("--found")
    compile_java(options["checkout"])
    subprocess.Popen(["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", "-cp", f"classes:{options['checkout']}/lab/target/lib/*", "Register", *addresses],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    faults = Members(cluster, int(options["seed"]))
    need(until(lambda: len({write["by"] for write in recorded("written")}) == len(addresses), 100, 1), "the store never served")
    end = now() + int(options["seconds"])
    while now() < end:
        faults.one_of(*options["faults"].split(","))
    cluster.halt()
    print(len(recorded("written")), "writes;", sum("has told members" in line for member in cluster.nodes for line in open(member.name + ".log")), "bequests")
    return judge(check, PLANTS)
