package io.cleave.core.transaction;

import io.cleave.core.ordering.ClientConnection;
import java.util.ArrayList;
import java.util.List;

/** Makes the changes to one transactor, each of which is a whole step of the protocol, and keeps them for the log. */
final class TransactorEditor {
    final Transactor transactor;
    private final TransactionCoordinator.Site site;
    private List<TransactorChange> changes = new ArrayList<>(0);

    /** Every participant has stored the unfinished decision. That is logged with the next change, which saves a write. */
    boolean isDelivered;

    // When the stored age was right. Another owner's clocks would mean nothing.
    private long countedAtNanos;
    private long countedAtMillis;

    TransactorEditor(Transactor transactor, TransactionCoordinator.Site site) {
        this.transactor = transactor;
        this.site = site;
        countFromNow();
    }

    List<TransactorChange> takeChanges() {
        List<TransactorChange> taken = changes;
        changes = new ArrayList<>(0);
        return taken;
    }

    boolean awaitsParticipants() {
        return transactor.unfinished != null && !isDelivered;
    }

    void finishIfDelivered() {
        if (isDelivered) {
            isDelivered = false;
            apply(new TransactorChange.Finish());
        }
    }

    void beginSession(int timeoutMs, ClientConnection connection) {
        apply(new TransactorChange.Session(timeoutMs, site.lossVersion(), connection));
    }

    void open() {
        apply(new TransactorChange.Begin(
                transactor.producer.id(),
                transactor.lastSerial + 1,
                site.clock().wallMillis()));
        countFromNow();
    }

    /** The caller has waited for the participants of the last decision. */
    void end(TransactorChange.LastEnd end) {
        if (transactor.open != null) {
            apply(new TransactorChange.Decide(end.ending() == TransactorChange.Ending.COMMITTED));
            countFromNow();
        }
        apply(end);
    }

    /** @param isSameProducer whether the holder of the present epoch may ask for the next */
    void raiseEpoch(boolean isSameProducer) {
        ProducerEpoch present = transactor.producer;
        boolean needsNewId = present.equals(ProducerEpoch.NONE) || present.epoch() >= site.lastEpoch();
        setProducer(
                needsNewId ? newProducer() : new ProducerEpoch(present.id(), present.epoch() + 1),
                isSameProducer ? present : ProducerEpoch.NONE);
    }

    /** A loss may have taken the transactor back in time, so that it would give out an epoch or a serial for a second time. */
    void startAfreshIfLost() {
        if (site.lossVersion() > transactor.session.lossVersion() && !transactor.producer.equals(ProducerEpoch.NONE)) {
            apply(new TransactorChange.Forget());
            apply(TransactorChange.LastEnd.NONE);
            beginSession(transactor.session.timeoutMs(), ClientConnection.NOBODY);
            setProducer(newProducer(), ProducerEpoch.NONE);
        }
    }

    /** Time counts only as far as both clocks have advanced, so a wrong one ends nothing early. */
    long ageMs() {
        return transactor.ageMs
                + Math.max(0, Math.min(uncountedMs(), site.clock().wallMillis() - countedAtMillis));
    }

    /** What isn't stored goes uncounted at a change of owner. */
    void storeAgeEvery(long stepMs) {
        if (uncountedMs() >= stepMs) {
            apply(new TransactorChange.Age(ageMs()));
            countFromNow();
        }
    }

    void apply(TransactorChange change) {
        finishIfDelivered();
        change.applyTo(transactor);
        changes.add(change);
    }

    private void setProducer(ProducerEpoch present, ProducerEpoch previous) {
        apply(new TransactorChange.Epoch(present, previous, transactor.lastSerial));
        countFromNow();
    }

    /** Random ids need no store. */
    private ProducerEpoch newProducer() {
        return new ProducerEpoch(site.random().nextLong() >>> 1, 0);
    }

    private long uncountedMs() {
        return (site.clock().nanos() - countedAtNanos) / 1_000_000;
    }

    private void countFromNow() {
        countedAtNanos = site.clock().nanos();
        countedAtMillis = site.clock().wallMillis();
    }
}
