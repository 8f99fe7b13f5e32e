package io.cleave.server.log.builtin.disk;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a bookie's decisions need of its disk. {@link EntryStore} implements it, and says what each method promises. */
public interface Entries {
    /** The store can't say yet what it holds, as is usual after a crash. The question should be asked again. */
    final class StillCheckingException extends IOException {
        private static final long serialVersionUID = 1;

        StillCheckingException(String message) {
            super(message);
        }
    }

    boolean offer(ByteBuf entry, Runnable whenStored) throws InterruptedException;

    long accepted();

    boolean awaitStored(long entries) throws InterruptedException;

    boolean isRunning();

    Optional<ByteBuf> read(long ledgerId, long id) throws IOException;

    default boolean isOnDevice(long ledgerId, long id) throws IOException {
        return true;
    }

    Optional<ByteBuf> readLast(long ledgerId, long highestId) throws IOException;

    long firstMissing(long ledgerId, long from) throws IOException;

    Set<Long> damagedLedgers() throws IOException;

    Set<Long> ledgers() throws IOException;

    void forget(long ledgerId) throws IOException;

    void forgetBelow(long ledgerId, long id) throws IOException;

    List<Stretch> stretchesIn(FileId file, long partBytes) throws IOException;

    default boolean storeAgain(FileId file) throws IOException, InterruptedException {
        return false;
    }

    void beginAnotherFile() throws IOException;

    void beginAnotherFile(int tier) throws IOException;

    Map<FileId, Long> fileSizes() throws IOException;

    Map<FileId, Set<Long>> filesUntouchedFor(Duration age) throws IOException;

    void delete(FileId file) throws IOException, InterruptedException;

    void recycle(FileId file) throws IOException, InterruptedException;
}
