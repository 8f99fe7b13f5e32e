package io.cleave.server.store.member;

import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.store.MemberRecord;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;

/** Makes a copy of a store member's folder the member of a new store, which the original's members take for another. */
public final class StoreFork {
    private StoreFork() {}

    /**
     * Records the configured addresses and a new store id. The member must be stopped. A folder without store data is
     * left alone, and running it twice does no harm.
     *
     * @param newClusterId the same for every member of the copy, since the store's id is derived from it
     * @throws ConfigException if {@code store.id} or the number of members differs from the record
     */
    public static void fork(Config config, String newClusterId) {
        RecordFile file = MemberDisk.recordFile(config.dataDir());
        try {
            if (!file.hasData()) {
                return;
            }
            Ensemble ensemble = Ensemble.of(config);
            Optional<String> conflict =
                    file.read().flatMap(record -> ensemble.conflictWith(record, true, config.dataDir()));
            if (conflict.isPresent()) {
                throw new ConfigException("can't fork this store member: " + conflict.get());
            }
            file.write(new MemberRecord(storeIdOf(newClusterId), ensemble.self(), ensemble.members()));
        } catch (IOException e) {
            throw new UncheckedIOException("can't fork the store member in " + config.dataDir() + ": " + e, e);
        }
    }

    /** Throws {@link ConfigException} if the member is configured much as it always was, and so may be the original. */
    public static void checkIsACopy(Config config) {
        try {
            Optional<MemberRecord> record =
                    MemberDisk.recordFile(config.dataDir()).read();
            if (record.isPresent()
                    && Ensemble.of(config)
                            .conflictWith(record.get(), false, config.dataDir())
                            .isEmpty()) {
                throw new ConfigException(
                        "this store member still has the store.members that its data was written under."
                                + " It may be the original; a copy needs a store at other addresses");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the store member's record in " + config.dataDir(), e);
        }
    }

    /**
     * Whether {@link #fork} has given the session's store to that cluster. The member that it has reached must say so, and
     * no other that is configured may say otherwise. It blocks.
     */
    public static boolean isForked(StoreSession session, Config config, String newClusterId) {
        return OwnMembers.storeIdOf(session).equals(Optional.of(storeIdOf(newClusterId)))
                && !namesUnforkedMember(config, newClusterId);
    }

    private static boolean namesUnforkedMember(Config config, String newClusterId) {
        return config.addresses(Setting.STORE_MEMBERS).stream()
                .flatMap(member -> StatusExchange.fetch(member, config.keys()).stream())
                .filter(status -> status.trust() == MemberStatus.Trust.CAUGHT_UP)
                .map(MemberStatus::identity)
                .anyMatch(its -> its.recorded() && !its.storeId().equals(storeIdOf(newClusterId)));
    }

    static String storeIdOf(String clusterId) {
        return UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}
