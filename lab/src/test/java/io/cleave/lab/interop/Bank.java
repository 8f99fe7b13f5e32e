package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
import io.cleave.lab.os.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** One of the banks that interop/README.md describes. Transfers flow all the time, so that every fault meets open transactions. */
final class Bank implements Application {
    private static final int ACCOUNTS = 50;
    private static final Duration BETWEEN_TRANSFERS = Duration.ofMillis(10);

    enum Kind {
        STREAMS,
        FLINK,
        CONFLUENT
    }

    private final Kind kind;
    private final String name;
    private final Path folder;
    private final Site site;
    private final Random random = new Random(1);
    private final ScheduledExecutorService customers = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Long> balances = new TreeMap<>();

    /** Follows the postings from the start, so it would see one that is shown and aborted later. */
    private final KafkaConsumer<String, String> auditor;

    /** No two transfers have the same amount. */
    private final Set<String> unposted = new HashSet<>();

    private final List<String> unexpected = new ArrayList<>();
    private long transfers;
    private boolean isOpen;
    private Service service;

    Bank(Kind kind, Path folder, String servers) throws Exception {
        this.kind = kind;
        this.folder = folder;
        name = kind.name().toLowerCase(Locale.ROOT) + "-bank";
        site = new Site(servers);
        site.create(name + "-transfers", Map.of("retention.ms", "3600000"));
        site.create(name + "-postings", Map.of("retention.ms", "3600000"));
        site.create(name + "-balances", Map.of("cleanup.policy", "compact"));
        auditor = site.readerOf(name + "-postings");
        start();
        var unused = customers.scheduleWithFixedDelay(
                this::transfer, 0, BETWEEN_TRANSFERS.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void feed(int step) {
        isOpen = true;
        audit();
    }

    @Override
    public void disturb() {
        assertIsRunning();
        service.kill();
        start();
    }

    @Override
    public void check() throws Exception {
        synchronized (this) {
            isOpen = false;
        }
        site.awaitAnswers();
        Service.await(name + " has posted every transfer")
                .failFast(this::assertIsRunning)
                .untilAsserted(() -> assertThat(audit()).isZero());
        assertThat(unexpected).as("postings that were repeated or aborted").isEmpty();
        List<ConsumerRecord<String, String>> postings = site.records(name + "-postings");
        assertThat(postings.size()).isPositive().isEqualTo(2 * transfers);
        assertThat(postings.stream()
                        .collect(Collectors.toMap(
                                ConsumerRecord::key, posting -> Long.parseLong(posting.value()), Long::sum)))
                .isEqualTo(balances);
        if (kind != Kind.CONFLUENT) {
            Service.await(name + " has every balance right")
                    .untilAsserted(
                            () -> assertThat(site.table(name + "-balances")).hasToString(balances.toString()));
        }
    }

    /** Flink restores its state from its checkpoints, so they stay. */
    @Override
    public void stopAndWipe() throws IOException {
        service.kill();
        if (kind == Kind.STREAMS) {
            Folders.delete(folder.resolve(name));
        }
    }

    @Override
    public void start() {
        Path log = folder.resolve(name + ".log");
        String state = folder.resolve(name).toString();
        service = switch (kind) {
            case STREAMS -> Service.java(log, "streams", "io.cleave.interop.StreamsBank", site.servers, name, state);
            case FLINK -> Service.java(log, "flink", "io.cleave.interop.FlinkBank", site.servers, name, state);
            case CONFLUENT ->
                Service.start(
                        log, List.of(Needs.PYTHON, Needs.interop() + "/python/confluent_bank.py", site.servers, name));
        };
    }

    @Override
    public void close() {
        customers.shutdownNow();
        service.kill();
        auditor.close();
        site.close();
    }

    /** How many postings the auditor has seen. */
    synchronized long posted() {
        return 2 * transfers - audit();
    }

    private synchronized void transfer() {
        if (isOpen) {
            String payer = "account-" + random.nextInt(ACCOUNTS);
            String payee = "account-" + random.nextInt(ACCOUNTS);
            long amount = ++transfers;
            expect(payer, -amount);
            expect(payee, amount);
            site.send(name + "-transfers", payer, payer + " " + payee + " " + amount);
        }
    }

    private void expect(String account, long amount) {
        balances.merge(account, amount, Long::sum);
        unposted.add(account + " " + amount);
    }

    /** Returns how many postings are still to come. */
    private synchronized int audit() {
        for (boolean hasMore = true; hasMore; ) {
            ConsumerRecords<String, String> postings = auditor.poll(Duration.ofMillis(5));
            for (ConsumerRecord<String, String> posting : postings) {
                if (!unposted.remove(posting.key() + " " + posting.value())) {
                    unexpected.add(posting.toString());
                }
            }
            hasMore = !postings.isEmpty();
        }
        return unposted.size();
    }

    private void assertIsRunning() {
        assertThat(service.process().isAlive()).as("%s is running", name).isTrue();
    }
}
