package io.cleave.server.store.health;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.process.FailStop;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.ServerReport;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.member.EmbeddedStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Exception;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each store member every second whether it serves. A session can't tell, since it works as long as any majority
 * does. The question is ZooKeeper's own {@code srvr}.
 */
public final class MemberMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberMonitor.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int TIMEOUT_MS = 2000;
    private static final int ROUND_TRIPS_KEPT = 3;
    private static final int POLLS_FOR_EACH_ZONE_QUESTION = 30;

    private final Config config;
    private final ZKClientConfig settings;
    private final List<Probe> probes;

    /** Two threads for each member, its poll and a status's question, so that a frozen one doesn't delay the news of the others. */
    private final ScheduledExecutorService threads;

    public MemberMonitor(Config config) {
        List<Address> members = config.addresses(Setting.STORE_MEMBERS);
        this.config = config;
        settings = StoreSession.clientSettings(config);
        probes = IntStream.range(0, members.size())
                .mapToObj(index -> new Probe(index + 1, members.get(index)))
                .toList();
        threads = Executors.newScheduledThreadPool(2 * members.size(), task -> {
            Thread thread = new Thread(task, "store-monitor");
            thread.setDaemon(true);
            return thread;
        });
        probes.forEach(probe ->
                threads.scheduleWithFixedDelay(FailStop.guarded(probe), 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** The latest answers. Just after the start it waits for the first ones, for a second at most. */
    public List<MemberHealth> members() {
        return probes.stream().map(probe -> probe.latest.join()).toList();
    }

    /** The answers to questions that are sent after this call. A member that takes too long counts as unreachable. */
    public List<MemberHealth> membersAfresh() {
        List<CompletableFuture<MemberHealth>> answers =
                probes.stream().map(Probe::next).toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Probe implements Runnable {
        private final int id;
        private final Address address;
        private final CompletableFuture<MemberHealth> latest = new CompletableFuture<>();

        /** The kernel answers a connection, so this times the network, and not the member's load. */
        private final long[] connectMs = new long[ROUND_TRIPS_KEPT];

        private final AtomicReference<@Nullable CompletableFuture<MemberHealth>> wanted = new AtomicReference<>();

        private long connections;
        private long polls;
        private Optional<String> zone = Optional.empty();

        Probe(int id, Address address) {
            this.id = id;
            this.address = address;
            latest.completeOnTimeout(
                    new MemberHealth(id, address, MemberHealth.State.UNREACHABLE),
                    INTERVAL.toMillis(),
                    TimeUnit.MILLISECONDS);
        }

        /** All who ask before the next question is sent share its answer. */
        CompletableFuture<MemberHealth> next() {
            CompletableFuture<MemberHealth> fresh = new CompletableFuture<>();
            CompletableFuture<MemberHealth> shared = wanted.compareAndExchange(null, fresh);
            if (shared == null) {
                try {
                    threads.execute(this);
                } catch (RejectedExecutionException closed) {
                    LOG.debug("store member {} isn't asked, since the term has ended", id);
                }
            }
            return Objects.requireNonNullElse(shared, fresh)
                    .copy()
                    .completeOnTimeout(
                            new MemberHealth(id, address, MemberHealth.State.UNREACHABLE),
                            TIMEOUT_MS,
                            TimeUnit.MILLISECONDS);
        }

        @Override
        public synchronized void run() {
            CompletableFuture<MemberHealth> awaited = wanted.getAndSet(null);
            MemberHealth.State state = ask();
            boolean serving = state == MemberHealth.State.SERVING;
            Optional<MemberStatus> status = !serving || polls++ % POLLS_FOR_EACH_ZONE_QUESTION == 0
                    ? EmbeddedStore.statusOf(address, config)
                    : Optional.empty();
            polls = serving ? polls : 0;
            status.ifPresent(said -> zone = Optional.of(said.zone()));
            String refusal = serving ? "" : status.map(MemberStatus::refusal).orElse("");
            MemberHealth now = new MemberHealth(
                    id, address, state, Arrays.stream(connectMs).min().orElseThrow(), refusal, zone);
            if (state != latest.getNow(now).state()) {
                LOG.info("store member {} at {} is now {}", id, address, now.state());
            }
            latest.obtrudeValue(now);
            if (awaited != null) {
                awaited.complete(now);
            }
        }

        private MemberHealth.State ask() {
            try (Socket socket = ServerReport.newSocket(settings)) {
                socket.setSoTimeout(TIMEOUT_MS);
                InetSocketAddress resolved = HostNames.SYSTEM.resolve(address);
                long beganAt = System.nanoTime();
                socket.connect(resolved, TIMEOUT_MS);
                connectMs[Math.floorMod(connections++, connectMs.length)] = (System.nanoTime() - beganAt) / 1_000_000;
                return stateOf(ServerReport.ask(socket));
            } catch (IOException | X509Exception | RuntimeException e) {
                LOG.debug("store member {} didn't answer", id, e);
                return MemberHealth.State.UNREACHABLE;
            }
        }
    }

    private static MemberHealth.State stateOf(ServerReport answer) {
        if (answer.text().isBlank()) {
            return MemberHealth.State.UNREACHABLE;
        }
        return answer.isOutsideQuorum() ? MemberHealth.State.OUTSIDE_QUORUM : MemberHealth.State.SERVING;
    }
}
