"""A secure cluster with a company's certificate, authority and identity provider, set up as the manual says. Java's and librdkafka's clients log in
by OAuth, SCRAM and certificates, directly and through a gateway, while partitions move and keys and certificates are replaced. Then wrong
credentials are shown, rights end, and the provider and the servers fail."""
import json
import os
import ssl
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

import wire
from clients import HERE, compile_java, recorded
from company import ISSUER, Provider, certify, revoke, save
from faults import Faults
from record import Event, Findings, Log, by_kind, judge
from rig import Cluster, need, now, sh, until

DEFAULTS = {"every": "1.5", "token_seconds": "20", "faults": "kill,roll,pause,everything"}
WAYS = ("oauth", "scram", "certificate")
NOT_CONTROLLER = 41
Login = wire.Connection | str | None


def secure(cluster: Cluster) -> None:
    gateway, here = cluster.gateway, os.getcwd()
    need(cluster.cleave("keys create keys --hosts " + ",".join(node.ip for node in cluster.nodes)), "no keys")
    need(cluster.cleave("keys add-gateway keys " + gateway.ip), "no gateway's key")
    settings = (f"clients.certificate={here}/server.pem\nclients.key={here}/server.key\nclients.authority={here}/authorities.pem\n"
                f"clients.revoked={here}/revoked.crl\nclients.gateways={gateway.ip}\noauth.jwks.uri={ISSUER}/keys\noauth.issuer={ISSUER}\n"
                f"oauth.audience=cleave\noauth.authority={here}/company.pem\n")
    Path("identities.properties").write_text(settings)
    for node in cluster.nodes:
        node.config.write_text(node.config.read_text() + f"security.dir={here}/keys/servers/{node.ip}\n" + settings)
    gateway.command += ["--security-dir", f"keys/servers/{gateway.ip}+gateway", "--identities", "identities.properties"]
    for host in cluster.hosts:
        host.command.remove("--insecure")
    cluster.token, cluster.tls = Path("keys/operator.token").read_text().strip(), ssl.create_default_context(cafile="keys/ca.pem")
    cluster.env |= {"CLEAVE_CA": "keys/ca.pem", "CLEAVE_TOKEN_FILE": "keys/operator.token"}


def settings_of(library: str, way: str) -> dict[str, str]:
    secret, is_java = Path("reports.token").read_text().strip(), library == "java"
    module, oauth = "org.apache.kafka.common.security.", "sasl.oauthbearer."
    trust = {"ssl.truststore.type": "PEM", "ssl.truststore.location": "company.pem"} if is_java else {"ssl.ca.location": "company.pem"}
    if way == "certificate":
        return trust | {"security.protocol": "SSL"} | ({"ssl.keystore.type": "PEM", "ssl.keystore.location": "billing.both"} if is_java else
                                                       {"ssl.certificate.location": "billing.pem", "ssl.key.location": "billing.key"})
    if way == "scram":
        return trust | {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-256" if is_java else "SCRAM-SHA-512"} | (
            {"sasl.jaas.config": f'{module}scram.ScramLoginModule required username="reports" password="{secret}";'} if is_java else
            {"sasl.username": "reports", "sasl.password": secret})
    return trust | {"security.protocol": "SASL_SSL", "sasl.mechanism": "OAUTHBEARER", oauth + "token.endpoint.url": ISSUER + "/token"} | (
        {"sasl.login.callback.handler.class": module + "oauthbearer.OAuthBearerLoginCallbackHandler",
         "sasl.login.refresh.min.period.seconds": "1", "sasl.login.refresh.buffer.seconds": "1",
         "sasl.jaas.config": f'{module}oauthbearer.OAuthBearerLoginModule required clientId="billing" clientSecret="x" '
                             'ssl.truststore.type="PEM" ssl.truststore.location="company.pem";'} if is_java else
        {oauth + "method": "oidc", oauth + "client.id": "billing", oauth + "client.secret": "x", "https.ca.location": "company.pem"})


def start_client(cluster: Cluster, checkout: str, name: str) -> None:
    """Its producer, topic and group have that name."""
    library, _, way, via = name.removeprefix("billing.").split("-")
    servers = cluster.bootstrap if via == "direct" else cluster.gateway.ip + ":9092"
    Path(name + ".properties").write_text("".join(f"{key}={value}\n" for key, value in settings_of(library, way).items()))
    java = ["java", "-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"classes:{checkout}/lab/target/lib/*",
            f"-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls={ISSUER}/token", "JavaClients"]
    python = [str(HERE / "../../interop/target/librdkafka/bin/python"), "-B", str(HERE / "python_clients.py"), "rdkafka"]
    subprocess.Popen([*(java if library == "java" else python), servers, name, name, name], stdin=os.pipe()[0], stdout=open(name + ".out", "w"),
                     stderr=subprocess.STDOUT)


def works(login: Login) -> bool:
    return isinstance(login, wire.Connection) and bool(until(lambda: isinstance(login, wire.Connection) and login.call(wire.topics()), 0))


def log_in(address: wire.Address, token: str = "", certificate: str = "", password: str = "") -> Login:
    """A connection that works, or the refusal's text, or None if it was closed."""
    tls = ssl.create_default_context(cafile="company.pem")
    if certificate:
        tls.load_cert_chain(certificate + ".both")
    try:
        connection = wire.Connection(address, tls)
        if token or password:
            connection.call(wire.handshake("PLAIN" if password else "OAUTHBEARER"))
            if (answer := connection.call(wire.authenticate(f"\0x\0{password}" if password else f"n,,\1auth=Bearer {token}\1\1")))["e"]:
                return str(answer["why"])
        return connection if works(connection) else None
    except OSError:
        return None


class Probes:
    def __init__(self, cluster: Cluster, provider: Provider) -> None:
        self.cluster, self.provider = cluster, provider
        self.places = {"direct": cluster.nodes[0].kafka, "gateway": cluster.gateway.kafka}

    def expect(self, what: str, wanted: str, login: Login, via: str) -> None:
        got = "in" if works(login) else "refused" if isinstance(login, str) else "closed"
        self.cluster.log("login", what=what, via=via, wanted=wanted, got=got, said=login if isinstance(login, str) else None, wall=time.strftime("%T"))

    def show(self, what: str, wanted: str, **credentials: str) -> dict[str, Login]:
        logins = {via: log_in(address, **credentials) for via, address in self.places.items()}
        for via, login in logins.items():
            self.expect(what, wanted, login, via)
        return logins

    def end_rights(self, what: str, seconds: float, cause: Callable[[], object], **credentials: str) -> None:
        logins = self.show("before " + what, "in", **credentials)
        cause()
        time.sleep(seconds)
        for via, login in logins.items():
            self.expect("an open connection after " + what, "closed", login, via)
        self.show("after " + what, "refused or closed", **credentials)

    def show_wrong_tokens(self) -> None:
        mint = self.provider.mint
        wrong = {"issuer": mint(iss="x"), "audience": mint(aud="x"), "no audience": mint(aud=None), "expiry": mint(seconds=-5), "no expiry": mint(exp=None),
                 "subject": mint(sub="x"), "subject's case": mint(sub="Billing"), "no subject": mint(sub=None), "start": mint(nbf=int(time.time()) + 500),
                 "signer": mint(signer=self.provider.keys["c"]), "algorithm": mint(signer="x" * 32, algorithm="HS256"), "unsigned": mint(algorithm="none"),
                 "two tokens": mint(sub=["billing", "one"]), "text": "not.a.jwt", "a certificate's subject": mint(sub="CN=billing"),
                 "a token's name": mint(sub="reports")}
        for what, token in wrong.items():
            self.show("a wrong token: " + what, "refused", token=token)
        self.show("a JWT as a password", "refused", password=mint())
        self.show("a large token", "in", token=mint(roles=["r" * 100] * 100, aud=["other", "cleave"]))

    def check_scope(self, what: str, **credentials: str) -> None:
        for via, login in self.show(what, "in", **credentials).items():
            if isinstance(login, wire.Connection):
                listed, errors = login.call(wire.topics())["names"], [login.call(ask)["e"] for ask in (wire.fetch("other", 0, 0), wire.delete("other"))]
                if errors not in ([29, 29], [29, NOT_CONTROLLER]) or "other" in listed or not listed:
                    self.cluster.log("wrong", what="a login hasn't just its scope", by=what, via=via, errors=errors, listed=listed)


def check(record: list[Event]) -> Findings:
    kinds, found = by_kind(record), defaultdict(list)
    calm_until = kinds["fault"][0]["at"]
    stored = Counter(value for value, _ in {(seen["v"], seen["o"]) for seen in kinds["seen"]})
    for put in kinds["put"]:
        copies = stored[f"{put['who']}:{put['n']}"]
        if "why" in put or not copies:
            found["a send failed" if "why" in put else "a record was never read"].append(put)
        elif copies > 1 and (put["at"] < calm_until or "java" in put["who"]):
            found["a record was stored twice"].append(put)
    found["a client got an error with no fault"] += [error for error in kinds["error"] if error["at"] < calm_until]
    found["a login got the wrong answer"] += [login for login in kinds["login"] if login["got"] not in login["wanted"]]
    return {rule: cases for rule, cases in found.items() if cases}


def first(record: list[Event], kind: str) -> Event:
    return next(event for event in record if event["k"] == kind)


PLANTS: dict[str, Callable[[list[Event]], object]] = {
    "a record was never read": lambda record: first(record, "put").update(n=-1),
    "a login got the wrong answer": lambda record: first(record, "login").update(got="planted"),
}


def play(options: dict[str, str]) -> Findings:
    company, partner = certify("company", "company", None), certify("partner", "partner", None)
    for file, name, signer, seconds in (("server", "cleave", company, 3600), ("billing", "billing", company, 3600), ("lapsed", "billing", company, -60),
                                        ("unknown", "nobody", company, 3600), ("stranger", "billing", certify("rogue", "company", None), 3600)):
        certify(file, name, signer, seconds)
    revoke(company)
    sh("cat company.pem partner.pem > authorities.pem")
    provider, cluster = Provider(company, int(options["token_seconds"])), Cluster(options["checkout"], Log("rig"), 4)
    secure(cluster)
    cluster.found()
    for line in ("billing --prefix billing. --oauth billing --certificate CN=billing", "reports --prefix billing. --scram",
                 "brief --prefix brief. --oauth one --oauth two --certificate CN=brief"):
        need(cluster.cleave("token add " + line), "no token")
    probes, faults, mint = Probes(cluster, provider), Faults(cluster, int(options["seed"])), provider.mint
    compile_java(options["checkout"])
    names = [f"billing.{library}-default-{way}-{via}" for library in ("java", "rdkafka") for way in WAYS for via in probes.places]
    secret = Path("keys/client.token").read_text().strip()
    root = until(lambda: log_in(cluster.gateway.kafka, password=secret), 40)
    for name in [*names, "other"]:
        need(isinstance(root, wire.Connection) and root.call(wire.create(name, 3, {}))["e"] in (0, 36), "no topic")
    for name in names:
        start_client(cluster, options["checkout"], name)
    need(until(lambda: len({join["who"] for join in recorded("join")}) == len(names), 120, 1), "not all clients have logged in")
    time.sleep(8)
    Path("write").touch()
    faults.keep_moving(float(options["every"]))
    by_old_key = probes.show("the first key", "in", token=mint("a"))
    provider.published.append("b")
    renewed = certify("server", "cleave", company)[1].serial_number
    time.sleep(int(options["token_seconds"]) + 2)
    provider.published.remove("a")
    withdrawn = now()
    for via, login in probes.show("the second key", "in", token=mint()).items():
        if isinstance(login, wire.Connection) and isinstance(login.socket, ssl.SSLSocket):
            if int(str(need(login.socket.getpeercert(), "no certificate")["serialNumber"]), 16) != renewed:
                cluster.log("wrong", what="the old certificate is still shown", via=via)
    save("server.key", b"half a file")
    probes.show_wrong_tokens()
    for file in ("stranger", "lapsed", "unknown"):
        probes.show("a wrong certificate: " + file, "closed", certificate=file)
    probes.check_scope("OAuth", token=mint())
    probes.check_scope("a certificate", certificate="billing")
    certify("server", "cleave", company)
    time.sleep(2)
    probes.end_rights("its token's expiry", 8, lambda: None, token=mint(sub="one", seconds=6))
    certify("brief", "brief", company, 6)
    probes.end_rights("its certificate's expiry", 8, lambda: None, certificate="brief")
    brief = certify("revoked", "brief", company)
    probes.end_rights("its certificate's revocation", 4, lambda: revoke(company, brief), certificate="revoked")
    certify("brief", "brief", partner)
    probes.end_rights("its authority's removal", 4, lambda: save("authorities.pem", Path("company.pem").read_bytes()), certificate="brief")
    probes.end_rights("token disallow", 3, lambda: cluster.cleave("token disallow brief --oauth one"), token=mint(sub="one"))
    probes.end_rights("token revoke", 3, lambda: cluster.cleave("token revoke brief"), token=mint(sub="two"))
    time.sleep(max(0, withdrawn + 40 - now()))
    for via, login in by_old_key.items():
        probes.expect("an open connection after its key's withdrawal", "closed", login, via)
    provider.withholds_keys = True
    time.sleep(5)
    probes.show("a known key while the provider hangs", "in", token=mint())
    probes.show("another key while the provider hangs", "closed", token=mint("c"))
    faults.kill(cluster.nodes[0])
    probes.expect("a restarted node while the provider hangs", "in", until(lambda: log_in(cluster.nodes[0].kafka, mint()), 60), "direct")
    provider.withholds_keys = False
    faults.play(options["faults"], 0)
    faults.moving = False
    cluster.expect_health("the faults")
    until(lambda: works(log_in(cluster.gateway.kafka, mint())), 60)
    probes.show("a withdrawn key after restarts", "refused or closed", token=mint("a"))
    probes.show("a revoked token after restarts", "refused", token=mint(sub="two"))
    os.remove("write")
    if not until(lambda: len(recorded("done")) == len(names), 150, 2):
        cluster.log("wrong", what="a producer never finished", finished=[done["who"] for done in recorded("done")])
    until(lambda: {f"{put['who']}:{put['n']}" for put in recorded("put") if "why" not in put} <= {seen["v"] for seen in recorded("seen")}, 100, 3)
    root = until(lambda: log_in(cluster.gateway.kafka, password=secret), 40)
    if not isinstance(root, wire.Connection) or "other" not in root.call(wire.topics())["names"]:
        cluster.log("wrong", what="a topic outside the logins' scope is gone")
    files = [*Path().glob("*.log"), *Path().glob("v/*/audit/*")]
    texts = "".join(file.read_text(errors="replace") for file in files) + json.dumps([cluster.api("tokens"), cluster.api("history")])
    secrets = [token.split(".")[2] for token in provider.minted] + [secret, cluster.token, Path("reports.token").read_text().strip()]
    if any(each and each in texts for each in secrets) or "PRIVATE KEY-----\n" in texts:
        cluster.log("wrong", what="a credential is in a log")
    cluster.halt()
    print(len(recorded("put")), "records sent by", len(names), "clients;", len(recorded("login")), "logins tried;", len(provider.minted), "tokens")
    return judge(check, PLANTS)
