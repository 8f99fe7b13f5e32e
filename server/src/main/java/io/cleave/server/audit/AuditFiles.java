package io.cleave.server.audit;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.cleave.common.Secrets;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a server's audit log as lines of JSON. Changes and refusals have a file each, since anybody can cause refusals,
 * and must not be able to push a deletion out of the log with them.
 */
public final class AuditFiles implements AuditLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
    private static final long FILE_BYTES = 16 << 20;
    private static final int MAX_QUEUED = 1 << 17;
    private static final int MAX_FIELD_CHARS = 4096;
    private static final Duration SAMPLING_PERIOD = Duration.ofSeconds(10);

    /** The disk is shared with appends, so the log is synced no more often than this. */
    private static final Duration WRITE_GAP = Duration.ofMillis(100);

    private record Stamped(Instant at, AuditEvent event) {}

    private final RotatingFile changes;
    private final RotatingFile refusals;
    private final RefusalSampler sampler = new RefusalSampler();
    private final BlockingQueue<Stamped> queue = new LinkedBlockingQueue<>(MAX_QUEUED);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread = new Thread(this::run, "audit");

    private AuditFiles(Path folder) {
        changes = new RotatingFile(folder.resolve("changes.log"), FILE_BYTES);
        refusals = new RotatingFile(folder.resolve("refusals.log"), FILE_BYTES);
    }

    /** The folder is made with the first event. */
    public static AuditFiles open(Path folder) {
        AuditFiles log = new AuditFiles(folder);
        log.thread.setDaemon(true);
        log.thread.start();
        return log;
    }

    @Override
    public void record(AuditEvent event) {
        boolean isChange = event.kind() == AuditEvent.Kind.CHANGE;
        if (isChange || sampler.admit(event.who())) {
            Stamped stamped = new Stamped(Instant.now(), event);
            if (!queue.offer(stamped) && isChange) {
                LOG.warn("the audit log is too far behind for {}", lineOf(stamped));
            }
        }
    }

    @Override
    public void close() throws InterruptedException {
        closed.countDown();
        thread.join();
    }

    private void run() {
        IntervalLimiter periods = new IntervalLimiter(SAMPLING_PERIOD);
        try {
            boolean last = false;
            while (!last) {
                Stamped first = queue.poll(1, TimeUnit.SECONDS);
                last = closed.getCount() == 0;
                List<Stamped> events = new ArrayList<>(first == null ? List.of() : List.of(first));
                queue.drainTo(events);
                if (periods.isDue() || last) {
                    sampler.endPeriod().forEach(summary -> events.add(new Stamped(Instant.now(), summary)));
                }
                write(changes, events, AuditEvent.Kind.CHANGE);
                write(refusals, events, AuditEvent.Kind.REFUSAL);
                Thread.sleep(last || first == null ? 0 : WRITE_GAP.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A full disk mustn't stop deletions, so what can't be written goes to the server's ordinary log. */
    private static void write(RotatingFile file, List<Stamped> events, AuditEvent.Kind kind) {
        String lines = events.stream()
                .filter(stamped -> stamped.event().kind() == kind)
                .map(stamped -> lineOf(stamped) + "\n")
                .collect(Collectors.joining());
        try {
            if (!lines.isEmpty()) {
                file.append(lines);
            }
        } catch (IOException e) {
            LOG.error("can't write to the audit log ({}), so these events are only here:\n{}", e, lines);
        }
    }

    private static String lineOf(Stamped stamped) {
        AuditEvent event = stamped.event();
        return "{\"time\":\"%s\",\"who\":%s,\"from\":%s,\"action\":%s,\"target\":%s,\"result\":%s}"
                .formatted(
                        stamped.at().truncatedTo(ChronoUnit.MILLIS),
                        quoted(event.who()),
                        quoted(event.from()),
                        quoted(event.action()),
                        quoted(event.target()),
                        quoted(event.result()));
    }

    /** Callers choose these texts, and may have put a token in one by mistake. */
    private static String quoted(String text) {
        String safe = Secrets.hiddenIn(text.substring(0, Math.min(text.length(), MAX_FIELD_CHARS)))
                .replaceAll("[^ -~]", "?");
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(safe)) + '"';
    }
}
