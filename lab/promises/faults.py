"""Faults and ring changes for a cluster. A scenario names the methods that it wants played."""
import random
import signal
import time
import uuid

from rig import CLIENT, Cluster, Host, need, now, sh, spawn, until


class Faults:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.log, self.random = cluster, cluster.log, random.Random(seed)
        self.moving = True
        self.ends_of_move: list[int] = []

    def note(self, *what: object) -> None:
        self.log("fault", what=" ".join(str(getattr(word, "name", word)) for word in what), wall=time.strftime("%T"))

    def span(self) -> None:
        time.sleep(self.random.choice((0.3, 0.8, 1.5, 3, 6, 9)))

    def victim(self, fault: str, host: Host | None = None) -> Host:
        host = host or self.random.choice(self.cluster.nodes * 2 + [self.cluster.gateway, self.cluster.holder()])
        self.note(fault, host)
        return host

    def others(self, host: Host) -> list[Host]:
        return [other for other in self.cluster.hosts if other is not host]

    def none(self) -> None:
        time.sleep(10)

    def kill(self, host: Host | None = None) -> None:
        host = self.victim("kill", host)
        host.stop()
        self.span()
        host.start()

    def roll(self) -> None:
        self.cluster.healthy(120)
        host = self.victim("stop", self.random.choice(self.cluster.nodes))
        if not host.stop(signal.SIGTERM):
            self.log("wrong", what="a stop took over 45 s", host=host.name)
        host.start()
        time.sleep(3)
        self.cluster.healthy(120)

    def pause(self, host: Host | None = None) -> None:
        host = self.victim("pause", host)
        host.send(signal.SIGSTOP)
        self.span()
        host.send(signal.SIGCONT)

    def cut(self, host: Host | None = None) -> None:
        """From the other servers, while clients still reach it."""
        host = self.victim("cut", host)
        host.drop_from(*(other.ip for other in self.others(host) if other in self.cluster.nodes))
        for other in self.others(host):
            if other in self.cluster.nodes:
                other.drop_from(host.ip)
        self.span()

    def deaf(self) -> None:
        host = self.victim("deaf")
        host.drop_from(*(other.ip for other in self.others(host)), *[CLIENT] * self.random.randrange(2))
        self.span()

    def mute(self) -> None:
        host = self.victim("mute")
        for other in self.others(host):
            other.drop_from(host.ip)
        if self.random.randrange(2):
            sh(f"nft add rule inet f i ip saddr {host.ip} drop")
        self.span()

    def link(self, host: Host | None = None, other: Host | None = None) -> None:
        host = host or self.random.choice(self.cluster.hosts)
        other = other if other and other is not host else self.random.choice(self.others(host))
        self.note("link", host, other)
        host.drop_from(other.ip)
        self.span()

    def lossy(self) -> None:
        self.victim("lossy").nft("add rule inet f i iif eth0 numgen random mod 100 < 25 drop")
        self.span()
        self.span()

    def narrow(self) -> None:
        """One host's link is slow both ways, with a queue of half a second."""
        rate = self.random.choice((2, 8, 30))
        host = self.victim(f"{rate} Mbit/s for")
        for tc, device in ((f"tc -n {host.name}", "eth0"), ("tc", "v" + host.name)):
            sh(f"{tc} qdisc add dev {device} root tbf rate {rate}mbit burst 64kb latency 500ms")
        time.sleep(self.random.choice((4, 8, 15)))
        sh(f"tc -n {host.name} qdisc del dev eth0 root; tc qdisc del dev v{host.name} root")

    def stutter(self) -> None:
        """One process gets only a share of the time, in pauses too short for an eviction."""
        host, end = self.victim("stutter"), now() + self.random.choice((4, 8, 15))
        while now() < end:
            host.send(signal.SIGSTOP)
            time.sleep(self.random.uniform(0.02, 0.2))
            host.send(signal.SIGCONT)
            time.sleep(0.04)

    def midmove(self) -> None:
        """Strikes one end of a move, or the link between them, within moments of the order."""
        self.ends_of_move = []
        if ends := until(lambda: self.ends_of_move, 10, 0.001):
            time.sleep(self.random.choice((0, 0.01, 0.03, 0.06, 0.12, 0.3)))
            one, other = (self.cluster.nodes[id - 1] for id in self.random.sample(ends, 2))
            strike = self.random.choice((self.kill, self.kill, self.pause, self.cut, None))
            strike(one) if strike else self.link(one, other)

    def heirs(self) -> None:
        """Kills up to four nodes in a row, each soon after it logs that it serves a partition."""
        for _ in range(self.random.randrange(1, 5)):
            logs = {node: open(node.name + ".log") for node in self.cluster.nodes}
            for file in logs.values():
                file.seek(0, 2)
            heir = until(lambda: next((node for node, file in logs.items() if "serves partition" in file.read()), None), 8, 0.002)
            time.sleep(self.random.choice((0, 0.02, 0.1, 0.3, 0.6)))
            heir = self.victim("kill heir", heir)
            heir.stop()
            heir.start()

    def machine(self) -> None:
        """All nodes of one machine are killed, frozen or cut off together. Its spare nodes are struck with its owners."""
        hosts, how = self.random.choice(self.cluster.machines), self.random.choice(("kill", "pause", "cut"))
        self.note(how, "the machine of", hosts[0])
        if how == "cut":
            for node in self.cluster.nodes:
                node.drop_from(*(other.ip for other in self.cluster.nodes if (other in hosts) != (node in hosts)))
        else:
            for host in hosts:
                host.send(signal.SIGSTOP)
        for host in hosts * (how == "kill"):
            host.stop()
        time.sleep(self.random.choice((3, 8, 15)))
        for host in hosts:
            host.send(signal.SIGCONT)
            host.start()

    def gateway(self) -> None:
        """The gateway is killed, paused, or cut off from one node."""
        getattr(self, self.random.choice(("kill", "pause", "link")))(self.cluster.gateway)

    def everything(self) -> None:
        self.note("kill all")
        self.cluster.halt()
        for host in self.random.sample(self.cluster.hosts, len(self.cluster.hosts)):
            host.start()
            time.sleep(self.random.random() / 2)
        self.cluster.expect_health("a full restart", "serving")

    def may_strike_a_disk(self) -> bool:
        return self.cluster.healthy(30)

    def disk(self) -> None:
        """One node comes back with an old or an empty disk."""
        host, is_old = self.random.choice(self.cluster.nodes), self.random.random() < 0.6
        if not self.may_strike_a_disk():
            return
        host.take_snapshot()
        time.sleep(self.random.choice((0.2, 2, 5)))
        self.victim("old disk" if is_old else "empty disk", host).stop()
        host.replace_disk(is_old)
        host.start()
        time.sleep(4)

    def rollz(self) -> None:
        """An orchestrator replaces every node's disk in turn, and goes on the moment that its probe allows."""
        self.cluster.healthy(120)
        for host in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.victim("replace", host).stop(signal.SIGTERM)
            host.replace_disk(False)
            host.start()
            need(until(host.may_roll, 150, 0.02), f"{host.name} never became ready: {self.cluster.problems()}")

    def second_restart(self) -> None:
        """One store member's machine is dead, and the others are restarted cleanly, after which the cluster must serve. Then one of them
        comes back with an older disk and meets the dead one, while the only one that knows better is frozen."""
        dead, *others = self.random.sample(self.cluster.controls, 3)
        self.cluster.healthy(120)
        self.victim("down", dead).stop()
        time.sleep(8)
        for host in others:
            self.victim("stop", host).stop(signal.SIGTERM)
            host.take_snapshot()
            host.start()
            time.sleep(5)
            self.cluster.expect_health("a clean restart while a machine is down", "serving")
            time.sleep(8)
        self.victim("old disk", others[1]).stop(self.random.choice((signal.SIGTERM, signal.SIGKILL)))
        others[1].replace_disk(True)
        if self.random.randrange(2):
            others[1].start()
            time.sleep(self.random.choice((3, 10)))
        self.victim("freeze", others[0]).send(signal.SIGSTOP)
        dead.start()
        others[1].start()
        time.sleep(20)
        others[0].send(signal.SIGCONT)
        self.cluster.expect_health("a machine's return")

    def drain(self) -> None:
        host = self.victim("drain", self.random.choice(self.cluster.nodes))
        self.cluster.cleave(f"node drain {host.id}")
        time.sleep(10)
        until(lambda: self.cluster.cleave(f"node undrain {host.id}"), 60)

    def one_of(self, *names: str) -> None:
        getattr(self, self.random.choice(names))()

    def play(self, decks: str, seconds: float) -> None:
        """Slashes separate decks, which are played in turn, and each in a random order. Then the last goes on until the time is up."""
        end, hand = now() + seconds, list[str]()
        for deck in decks.split("/"):
            names = deck.split(",")
            hand = self.random.sample(names, len(names)) + hand
        while hand or now() < end:
            self.one_of(*[hand.pop()] if hand else names)
            self.cluster.heal()
            self.cluster.healthy(self.random.choice((0, 30, 30)), "serving")
            time.sleep(self.random.random() * 3)

    def keep_moving(self, every: float) -> None:
        """Orders a move, split or merge about every so many seconds, until `moving` is cleared."""
        def loop(draw: random.Random) -> None:
            while self.moving:
                time.sleep(every * (0.5 + draw.random()))
                ring = self.cluster.api("partitions")
                if not isinstance(ring, list) or len(ring) < 2:
                    continue
                at = draw.randrange(len(ring) - 1)
                path = "moves" if draw.random() < 0.6 else "splits" if len(ring) < len(self.cluster.nodes) + 3 else "merges"
                more: dict[str, dict[str, str]] = {"moves": {}, "splits": {"by": "topics"}, "merges": {"with": ring[at + 1]["id"]}}
                at += path != "merges" and draw.random() < 0.5
                order = self.cluster.api(path, {"partition": str(ring[at]["id"]), "key": str(uuid.uuid4())} | more[path])
                self.log("order", path=path, id=order.get("id"), why=order.get("error"))
                if "source" in order:
                    self.ends_of_move = [order["source"], next((child["node"] for child in order["children"] if child["moves"]), order["source"])]
        if every:
            spawn(loop, random.Random(self.random.random()))
