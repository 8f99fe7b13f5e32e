package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.audit.FeedRules.Append;
import io.cleave.lab.audit.FeedRules.Copy;
import io.cleave.lab.audit.FeedRules.Entry;
import io.cleave.lab.audit.FeedRules.Notice;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.lab.net.VirtualNetwork.Disturbance;
import io.cleave.lab.os.Threads;
import io.cleave.server.config.Setting;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** Makes a feed fall behind, miss records and go through restores. It takes the arguments of a {@link Stage}. See journal/audit.md. */
public final class FeedAudit {
    private static final String FAMILY = "ship.";
    private static final int FLOOD_BYTES = 1_000_000;
    private static final Pattern GAP = Pattern.compile("the offsets (\\d+) to (\\d+) .*");

    private final Stage stage;
    private final Evidence evidence;
    private final Queue<Append> acknowledged = new ConcurrentLinkedQueue<>();
    private final AtomicLong numbers = new AtomicLong();
    private final AtomicInteger unanswered = new AtomicInteger();

    /** Records with lower numbers were written before the last restore. */
    private long firstSinceRestore;

    private Workers writers;

    private FeedAudit(Stage stage) {
        this.stage = stage;
        evidence = stage.evidence;
        writers = new Workers(evidence);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Stage.run(FeedAudit.class, arguments, stage -> new FeedAudit(stage).run());
    }

    private void run() throws Exception {
        FeedCheck.declare(stage, FAMILY);
        stage.injector.await("every node knows of the feed", () -> {
            var status = stage.cluster.admin().status();
            return status.nodes().stream().allMatch(node -> node.tableVersion() == status.tableVersion());
        });
        startWriters();
        stage.add("lag", () -> whileNodesCannotTalk(1, () -> Workers.rest(3 * Stage.RETENTION.toMillis())));
        stage.add("flood", this::flood);
        stage.add("restore", this::restore);
        stage.playEpisodes(Stage.RETENTION.dividedBy(2));
        stopWriters();
        stage.injector.playOnceServing(stage.injector::restartAll);
        check();
    }

    private void startWriters() {
        CleaveClient client = connect();
        writers = new Workers(evidence);
        writers.repeat("writer", 2, () -> {
            var unused = append(client, FAMILY + (int) (1000 * Math.pow(stage.random.nextDouble(), 4)), 40);
        });
    }

    private void stopWriters() {
        stage.injector.await("every append is answered", () -> {
            writers.finish();
            return unanswered.get() == 0;
        });
    }

    private CompletableFuture<?> append(CleaveClient client, String member, int bytes) {
        long number = numbers.getAndIncrement();
        long sentAtMs = System.currentTimeMillis();
        byte[] value = new byte[bytes];
        stage.random.nextBytes(value);
        unanswered.incrementAndGet();
        return client.append(member, ByteBuffer.wrap(value).putLong(number).array())
                .whenComplete((offset, failure) -> {
                    if (failure == null) {
                        acknowledged.add(new Append(member, offset, number, sentAtMs));
                    } else {
                        evidence.complaints.add("append failed: " + failure);
                    }
                    unanswered.decrementAndGet();
                });
    }

    /** They still write their logs and reach the lease holder, so only their feeders stand still. Expiry needs one to be spared, which passes the table on. */
    private void whileNodesCannotTalk(int spared, Runnable meanwhile) {
        List<ServerProcess> nodes = stage.cluster.nodes().stream().skip(spared).toList();
        int port = nodes.get(0).config().address(Setting.PEER_PORT).port();
        Disturbance cut = stage.network.cutPort(Party.of(nodes), Party.of(nodes), port);
        stage.operator.standBackFor(() -> stage.injector.playOnceServing(() -> {
            stage.injector.awaitNoOpenSplit();
            evidence.tell("the nodes can't talk to each other");
            stage.injector.disturb(cut);
            meanwhile.run();
            evidence.tell("  the status says " + stage.cluster.admin().status().problems());
            stage.injector.undoOldestFault();
            Workers.rest(stage.random.nextInt(1500));
            stage.injector.strike(Workers.any(nodes, stage.random));
            Workers.rest(2000);
        }));
    }

    /** Members whose feed is on their own node don't fall behind, so it tries one after another. */
    private void flood() {
        whileNodesCannotTalk(0, () -> {
            CleaveClient client = connect();
            for (int member = 0; member < 3; member++) {
                for (int megabytes = 0; megabytes < 300; megabytes++) {
                    CompletableFuture<?> append = append(client, FAMILY + "flood-" + member, FLOOD_BYTES);
                    if (!Threads.await(Duration.ofSeconds(4), Duration.ofMillis(2), append::isDone) && isRefusing()) {
                        evidence.tell("  appends are refused after %d MB".formatted(megabytes));
                        return;
                    }
                }
            }
            evidence.complain("feed never holds appends back: after 300 MB for each of three members");
        });
    }

    private boolean isRefusing() {
        return stage.cluster.admin().status().problems().toString().contains("too far behind");
    }

    /** The writers go on after the backup, so members give offsets out again that the feed may already have. */
    private void restore() throws Exception {
        stopWriters();
        check();
        startWriters();
        stage.restores.loseTheStoreAfter(() -> {
            stage.injector.playOnceServing(() -> {
                stage.injector.strike(Workers.any(stage.cluster.nodes(), stage.random));
                Workers.rest(4000);
            });
            stopWriters();
        });
        firstSinceRestore = numbers.get();
        startWriters();
    }

    private void check() throws Exception {
        List<Append> due = acknowledged.stream()
                .filter(append -> append.number() >= firstSinceRestore)
                .toList();
        List<Entry> feed = new ArrayList<>();
        try (KafkaConsumer<byte[], byte[]> consumer = stage.direct.consumer(Map.of())) {
            consumer.assign(FeedCheck.partitionsOf(FAMILY));
            Threads.await(Duration.ofSeconds(60), Duration.ZERO, () -> {
                var polled = consumer.poll(Duration.ofSeconds(2));
                polled.forEach(record -> feed.add(entryOf(record)));
                return polled.isEmpty()
                        && FeedRules.check(due, feed, Stage.RETENTION).isEmpty();
            });
        }
        evidence.complaints.addAll(FeedRules.check(due, feed, Stage.RETENTION));
        evidence.tell("%d appends were checked against the feed, which has %s"
                .formatted(
                        due.size(),
                        Verdict.count(feed, entry -> entry.getClass().getSimpleName())));
        long places = acknowledged.stream()
                .map(each -> each.member() + "@" + each.offset())
                .distinct()
                .count();
        evidence.tell("  %d offsets have been given out again".formatted(acknowledged.size() - places));
    }

    private static Entry entryOf(ConsumerRecord<byte[], byte[]> record) {
        String member = new String(record.key(), StandardCharsets.US_ASCII);
        if (record.headers().lastHeader("cleave.missing") == null) {
            long offset = Long.parseLong(
                    TransactionReaders.header(record, "cleave.origin").split(" ", -1)[1]);
            return new Copy(member, offset, ByteBuffer.wrap(record.value()).getLong());
        }
        Matcher gap = GAP.matcher(TransactionReaders.header(record, "cleave.missing"));
        if (!gap.matches()) {
            throw new IllegalStateException("an odd notice: " + record);
        }
        return new Notice(member, Long.parseLong(gap.group(1)), Long.parseLong(gap.group(2)), record.timestamp());
    }

    private CleaveClient connect() {
        return stage.cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
    }
}
