package io.cleave.gateway.api;

import com.google.common.net.InetAddresses;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.server.kafka.api.GatewayRoll;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.message.DescribeClusterResponseData;

/** Sees to it that one token's clients can find another gateway when this one has gone. For the query thread. */
public final class Tier {
    /** One that is restarting stays listed, since a client may not ask again for minutes. */
    private static final Duration REMEMBERED = Duration.ofMinutes(2);

    /** A client's request for metadata may be waiting for it. */
    private static final RetryPolicy BRIEFLY = new RetryPolicy(0, Duration.ofMillis(500), Duration.ofMillis(500));

    /** Its owner keeps the roll. */
    private static final long MEETING_HASH = 0;

    private final Address self;
    private final Forwarder forwarder;
    private final String network;
    private final boolean isSecure;
    private final Set<Address> known = GatewayRoll.newRoll(REMEMBERED);

    public Tier(Address self, Forwarder forwarder, boolean isSecure) {
        this.isSecure = isSecure;
        this.self = self;
        this.forwarder = forwarder;
        network = isLoopback(Address.withoutBrackets(self.host())) ? ownLoopback() : "";
    }

    /** It tries for long enough to outlast the gateway's start. */
    public void announce() {
        exchange(new RetryPolicy(0, BRIEFLY.hold(), GatewayRoll.ANNOUNCED_EVERY), () -> {});
    }

    /** Runs the task once it has heard of gateways that have just started, or has tried to. */
    public void afterRefreshing(Runnable task) {
        exchange(BRIEFLY, task);
    }

    /**
     * A client keeps the addresses for minutes, and one may meanwhile become a gateway of another cluster. Only a login keeps it from
     * storing its records there.
     */
    public boolean listsOthersFor(KafkaRequest request) {
        return isSecure && request.client().asksOnlyListedBrokers();
    }

    public SingleBroker brokerFor(KafkaRequest request) {
        int id = request.client().mayForgetAnAddressThatChanges() ? SingleBroker.ownIdOf(self) : SingleBroker.ID;
        return new SingleBroker(self, id, List.of());
    }

    /** Whether some client may have been shown this gateway under that id, here or by another gateway. */
    public boolean isKnownAs(int id) {
        return id == SingleBroker.ID || id == SingleBroker.ownIdOf(self);
    }

    /** For Metadata that names topics. An admin client's names none, and it would wait for every broker that is listed. */
    public SingleBroker brokerAmongOthersFor(KafkaRequest request) {
        List<Address> others = listsOthersFor(request)
                ? known.stream()
                        .filter(other -> !other.equals(self.withoutBrackets()))
                        .toList()
                : List.of();
        return new SingleBroker(self, brokerFor(request).id(), others);
    }

    /** For a list of all topics, which an admin client asks for too. */
    public SingleBroker brokerForList(KafkaRequest request) {
        return request.client().listsTopicsButNeverGroups() ? brokerAmongOthersFor(request) : brokerFor(request);
    }

    private void exchange(RetryPolicy policy, Runnable then) {
        RawMessage announcement = RawMessage.of(GatewayRoll.announcement(network, self), (short) 0);
        forwarder.forward(
                Runnable::run,
                VerbatimCall.ofGateway(MEETING_HASH, announcement, policy, then).onAnswer(response -> {
                    known.addAll(GatewayRoll.gatewaysIn(response.parse(new DescribeClusterResponseData())));
                    then.run();
                }));
    }

    private static boolean isLoopback(String host) {
        return host.equals("localhost")
                || (InetAddresses.isInetAddress(host)
                        && InetAddresses.forString(host).isLoopbackAddress());
    }

    /** On another machine or in another container, the same address may be another cluster's. */
    private static String ownLoopback() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
                    + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
        } catch (IOException notLinux) {
            return UUID.randomUUID().toString();
        }
    }
}
