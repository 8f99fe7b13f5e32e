package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.LogReader;
import io.cleave.core.log.Logs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A log that a test writes. Each entry is one record, whose bytes follow from the entry's number. */
public final class WrittenLog implements Logs.Listener {
    public final long id;
    public volatile long durable;
    public volatile boolean fenced;
    public volatile boolean checkpointWanted;
    public volatile long checked;
    public long appended;

    private final Logs.Writer writer;
    private final List<Integer> sizes = new ArrayList<>();

    public WrittenLog(Logs logs, long id) {
        this.id = id;
        this.writer = logs.open(id, this);
    }

    public WrittenLog append(int entries, int bytesEach) {
        for (int i = 0; i < entries; i++) {
            sizes.add(bytesEach);
            writer.append(ByteBuffer.wrap(entry(appended++)));
        }
        return this;
    }

    public WrittenLog save(int entries) {
        return save(entries, 500);
    }

    public WrittenLog save(int entries, int bytesEach) {
        append(entries, bytesEach);
        LogCluster.eventually().until(() -> durable == appended);
        return this;
    }

    public void checkpointed(long replayFrom) {
        writer.checkpointed(replayFrom);
    }

    public void checkOpen() {
        writer.checkOpen();
    }

    @Override
    public void checked(long checks) {
        checked = checks;
    }

    public void abandon() {
        writer.abandon();
    }

    public byte[] entry(long entry) {
        byte[] record = record(entry);
        return ByteBuffer.allocate(Integer.BYTES + record.length)
                .putInt(record.length)
                .put(record)
                .array();
    }

    public void checkReadable(LogReader reader, long entries) {
        List<CompletableFuture<byte[]>> whole = LongStream.range(0, entries)
                .mapToObj(entry -> reader.readEntry(id, entry))
                .toList();
        List<CompletableFuture<byte[]>> records = LongStream.range(0, entries)
                .mapToObj(entry -> reader.readRecord(id, entry, 0))
                .toList();
        for (int entry = 0; entry < entries; entry++) {
            assertThat(whole.get(entry).join()).isEqualTo(entry(entry));
            assertThat(records.get(entry).join()).isEqualTo(record(entry));
        }
    }

    @Override
    public void durable(long entries) {
        durable = entries;
    }

    @Override
    public void checkpointWanted(long maxBytes) {
        checkpointWanted = true;
    }

    @Override
    public void fenced() {
        fenced = true;
    }

    private byte[] record(long entry) {
        byte[] record = new byte[sizes.get((int) entry)];
        new SplittableRandom(entry).nextBytes(record);
        return record;
    }
}
