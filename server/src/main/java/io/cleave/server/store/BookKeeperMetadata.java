package io.cleave.server.store;

import io.cleave.core.table.EngineKind;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.KeeperException;

/**
 * Guards BookKeeper's own metadata where it shares the cluster's store. No record can be read without it, and no backup
 * holds it, so such a store must outlive a move of the table. Its checks block.
 */
public final class BookKeeperMetadata {
    private static final Pattern URI = Pattern.compile("[\\w+-]+://([^/]+)(/\\S*[^/\\s])/*");

    private final List<String> servers;
    private final String path;

    private BookKeeperMetadata(List<String> servers, String path) {
        this.servers = servers;
        this.path = path;
    }

    /** Empty on the built-in engine. */
    public static Optional<BookKeeperMetadata> of(Config config) {
        if (config.logEngine() != EngineKind.BOOKKEEPER) {
            return Optional.empty();
        }
        Matcher uri = URI.matcher(config.text(Setting.BOOKKEEPER_URI));
        return uri.matches()
                ? Optional.of(new BookKeeperMetadata(List.of(uri.group(1).split(";", -1)), uri.group(2)))
                : Optional.empty();
    }

    /** Throws if a backup would be of no use without this store. It goes by the contents, since a store has many names. */
    public void checkOutlives(StoreSession store) {
        if (read(store, "LAYOUT").isPresent()) {
            throw new StoreException(
                    ("no backup was taken: this store also holds BookKeeper's metadata, under %s, which no"
                                    + " backup saves. Losing, emptying or switching off the store would lose every record, backup or not. If it will keep"
                                    + " its data and go on serving BookKeeper, wherever the table goes, add --store-stays. To be able"
                                    + " to restore a lost store, give BookKeeper a ZooKeeper of its own")
                            .formatted(path));
        }
    }

    /** Throws if the metadata should be in this store, and isn't that of the backup's ledgers. */
    public void checkIsThereFor(Backup backup, StoreSession store) {
        if (servers.stream().noneMatch(server -> isMember(server, store.location()))) {
            return;
        }
        byte[] instance = read(store, "INSTANCEID").orElse(new byte[0]);
        boolean isAnother = backup.others().stream()
                .anyMatch(znode ->
                        znode.path().equals(new Layout("").bookKeeper()) && !Arrays.equals(znode.data(), instance));
        if (isAnother || read(store, "LAYOUT").isEmpty()) {
            throw new StoreException(
                    ("nothing was restored: %s names this store, but %s there lacks the metadata of the"
                                    + " backup's ledgers. Point it at the store that has that, or put that store's data back."
                                    + " Don't format BookKeeper")
                            .formatted(Setting.BOOKKEEPER_URI.key(), path));
        }
    }

    private static boolean isMember(String server, StoreLocation store) {
        return server.matches(".+:\\d+") && store.coversMostOf(new StoreLocation(List.of(server), store.root()));
    }

    private Optional<byte[]> read(StoreSession store, String name) {
        store.catchUp();
        return store.call(client -> {
            try {
                byte[] data = client.getData(path + "/" + name, false, null);
                return Optional.of(data == null ? new byte[0] : data);
            } catch (KeeperException.NoNodeException absent) {
                return Optional.empty();
            }
        });
    }
}
