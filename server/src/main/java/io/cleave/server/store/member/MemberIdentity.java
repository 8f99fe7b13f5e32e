package io.cleave.server.store.member;

import io.cleave.core.ring.Address;
import io.cleave.server.store.MemberRecord;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.Successor;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which store a running member belongs to. Safe for any thread. */
final class MemberIdentity {
    final Continuity continuity = new Continuity();

    private final Ensemble ensemble;
    private final RecordFile file;
    private final long processId = new SecureRandom().nextLong();
    private final String foundingId = UUID.randomUUID().toString();
    private volatile @Nullable MemberRecord recorded;
    private volatile String idOfTheOthers = "";
    private volatile List<Successor> successors;

    MemberIdentity(Ensemble ensemble, RecordFile file) throws IOException {
        this.ensemble = ensemble;
        this.file = file;
        Optional<MemberRecord> found = file.read();
        recorded = found.orElse(null);
        successors = found.filter(record -> !hasMovedWhole(record))
                .map(MemberRecord::successors)
                .orElse(List.of());
    }

    /** An operator has then vouched that nothing runs at the old addresses, which other members may have now. */
    private boolean hasMovedWhole(MemberRecord record) {
        return IntStream.range(0, Math.min(ensemble.size(), record.members().size()))
                        .filter(place -> !record.members()
                                .get(place)
                                .equals(ensemble.members().get(place)))
                        .count()
                > 1;
    }

    boolean belongsTo(String storeId) {
        MemberRecord record = recorded;
        return record != null && record.storeId().equals(storeId);
    }

    /** Empty until it has joined a leader. */
    String recordedStoreId() {
        MemberRecord record = recorded;
        return record == null ? "" : record.storeId();
    }

    long processId() {
        return processId;
    }

    List<Successor> successors() {
        return successors;
    }

    /** Durably, if this member has a record. Otherwise they are saved with that. */
    synchronized void setSuccessors(List<Successor> known) throws IOException {
        MemberRecord record = recorded;
        if (record != null) {
            save(record.storeId(), record.members(), known);
        }
        successors = known;
    }

    /** Followers may ask a winner before it knows that it has won, so a member without a record says what it would record. */
    MemberStatus.Identity describe(boolean hasData, String clusterId) {
        MemberRecord record = recorded;
        if (hasData && record != null) {
            return new MemberStatus.Identity(
                    record.storeId(), true, ensemble.members(), processId, successors, continuity.sinceEpoch());
        }
        return new MemberStatus.Identity(
                hasData ? replacementId(clusterId) : foundingId, false, ensemble.members(), processId, successors, 0);
    }

    /** For data without a record. If all members lack one, they arrive at the same id whichever of them leads. */
    private String replacementId(String clusterId) {
        if (!idOfTheOthers.isEmpty()) {
            return idOfTheOthers;
        }
        return clusterId.isEmpty() ? foundingId : StoreFork.storeIdOf(clusterId);
    }

    /** Tells a member that has lost its record which id to keep for the store, should it lead. */
    void othersBelongTo(String storeId) {
        idOfTheOthers = storeId;
    }

    Optional<List<Address>> recordedMembers() {
        return Optional.ofNullable(recorded).map(MemberRecord::members);
    }

    /** Durably takes a leader's store for its own. It must precede the first data from that store. */
    synchronized void join(String storeId) throws IOException {
        MemberRecord record = recorded;
        if (!storeId.isEmpty() && (record == null || !record.storeId().equals(storeId))) {
            save(storeId, ensemble.members(), successors);
        }
    }

    /** Records a changed address, now that a quorum of this store has worked under it. */
    synchronized void caughtUp() throws IOException {
        MemberRecord record = recorded;
        if (record != null && !record.members().equals(ensemble.members())) {
            save(record.storeId(), ensemble.members(), successors);
        }
    }

    private void save(String storeId, List<Address> members, List<Successor> known) throws IOException {
        MemberRecord record = new MemberRecord(storeId, ensemble.self(), members, known);
        file.write(record);
        recorded = record;
    }
}
