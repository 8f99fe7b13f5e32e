package io.cleave.server.store.verify;

import io.cleave.core.rollback.ForkedDisk;
import io.cleave.core.rollback.Marks;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.rollback.WitnessQuorum;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.store.CarriedSettings;
import io.cleave.server.store.Retirement;
import io.cleave.server.store.StoreLocation;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.Witnesses;
import io.cleave.server.store.member.Continuity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;

/** The questions that one connection puts to the store. Its methods block, and throw if the store doesn't answer. */
final class StoreCheck {
    private final Config config;
    private final StoreSession session;
    private final MarkFile markFile;
    private final SettingsFile settings;
    private final Function<List<Long>, Optional<Long>> firstUnknownLedger;
    private final OwnLedgers ownLedgers;
    private final Watcher onChange;
    private @Nullable Witnesses witnesses;
    private @Nullable StoreRecord accepted;
    private Table stored = Table.UNSEEDED;

    /** @param onChange hears when {@link #refusal} may have another answer */
    StoreCheck(
            Config config,
            StoreSession session,
            MarkFile markFile,
            SettingsFile settings,
            Function<List<Long>, Optional<Long>> firstUnknownLedger,
            OwnLedgers ownLedgers,
            Watcher onChange) {
        this.config = config;
        this.session = session;
        this.markFile = markFile;
        this.settings = settings;
        this.firstUnknownLedger = firstUnknownLedger;
        this.ownLedgers = ownLedgers;
        this.onChange = onChange;
    }

    /**
     * Why this process must not use the store, if so. Either way, the store is left with what was found.
     *
     * @param admitted whether the table lists this very process. Only then are its store addresses known not to be a copy's
     */
    Optional<String> refusal(String clusterId, boolean admitted) {
        // In this order: the true store has every mark that was made before a quorum answered.
        Marks marks = markFile.marks().ofCluster(clusterId);
        List<OwnLedgers.Held> onDisk =
                config.roles().contains(Role.NODE) && !session.trust().wasEverChecked()
                        ? ownLedgers.newest().get()
                        : List.of();
        session.catchUp();
        StoreLocation here = session.location();
        StoreRecord.Stored found =
                StoreRecord.read(session, clusterId, onChange).orElse(null);
        if (found == null) {
            session.clustersInStore(); // Throws if the root was written with other keys, which has a better message.
            return Optional.of(Refusals.foreign(here, clusterId));
        }
        StoreRecord record = found.value();
        if (record.isRetired()) {
            return Optional.of(Refusals.retired(here, record));
        }
        boolean declaredMoved = !record.isKnownAt(here) && hasMoved();
        if (declaredMoved && Retirement.stillAnswers(record.location().without(here), clusterId, config)) {
            return Optional.of(Refusals.originalAnswers(here, record));
        }
        // A copy never gets its first witness, so a store that has one is the true store under another name.
        if (!record.isKnownAt(here)
                && !declaredMoved
                && witnesses(found).list(onChange).isEmpty()) {
            return Optional.of(Refusals.copy(here, record, consentFile()));
        }
        // Before the check, so that it can't vouch for a store that restarts after it.
        Witnesses ofThisRun = witnesses(found);
        StoreRecord next = missing(marks, onDisk, record)
                .map(what -> record.withObjection(what + ", as " + self() + " remembers", marks.newest()))
                .or(() -> aheadOfCopiedDisk(clusterId, record).map(why -> record.withObjection(why, TableMark.NONE)))
                .orElse(record);
        if (admitted || declaredMoved) {
            next = next.alsoAt(here);
        }
        StoreRecord.Stored checked = next.equals(record) ? found : StoreRecord.replace(session, found, next);
        if (next.isBarred()) {
            return Optional.of(Refusals.barred(next));
        }
        settings.fromBefore(clusterId, record.tableEpoch())
                .ifPresent(remembered -> new CarriedSettings(session).add(remembered, checked));
        if (record.tableEpoch() > 0 && config.roles().contains(Role.NODE)) {
            new CarriedSettings(session).noteHeard(config.number(Setting.NODE_ID), checked);
        }
        accept(checked, marks, ofThisRun);
        return Optional.empty();
    }

    /** Of the store that was last accepted. */
    long tableEpoch() {
        return accepted().tableEpoch();
    }

    /** What is lacking until enough nodes have accepted the store too. The watcher hears when another has. */
    Optional<String> shortfall(Table known, Watcher onWitness) {
        Table table = storedTable(known);
        return new WitnessQuorum(
                        accepted().epochBeganAt(), table.version() == accepted().copiedAt())
                .shortfall(table, Objects.requireNonNull(witnesses).list(onWitness))
                .map(Refusals::tooFewWitnesses);
    }

    /** After a mere election, the nodes' earlier checks still hold. */
    void askMembersToVouch() {
        Objects.requireNonNull(witnesses).countEarlierRuns(epoch -> Continuity.unbrokenSince(epoch, config));
    }

    /** The process's own may count on fewer nodes, be it older, or of a history that the store has lost. */
    private Table storedTable(Table known) {
        TableReader reader = new TableReader(session);
        long version = reader.version();
        if (stored.version() < version) {
            boolean isStored = known.version() == version
                    && TableMark.of(known)
                            .missingFrom(reader.history(known.tableEpoch()))
                            .isEmpty();
            stored = isStored ? known : reader.load().orElse(stored);
        }
        return stored;
    }

    /** A power cut can take the mark of a ledger, but not the records that were acknowledged in it. */
    private Optional<String> missing(Marks marks, List<OwnLedgers.Held> onDisk, StoreRecord record) {
        Stream<Long> ofThisEpoch = onDisk.stream()
                .filter(held -> held.tableVersion() >= record.epochBeganAt())
                .map(OwnLedgers.Held::id);
        TableMark.History history = new TableReader(session).history(record.tableEpoch());
        return marks.missingFrom(history)
                .or(() -> marks.usedAgainBy(record.tableEpoch(), record.epochBeganAt()))
                .or(() -> firstUnknownLedger
                        .apply(Stream.concat(marks.ledgersIn(record.tableEpoch()).stream(), ofThisEpoch)
                                .toList())
                        .map(ledger -> "it doesn't know ledger " + ledger + ", but records were written to it"));
    }

    /** In a fork, and until this node has taken the new cluster's table: whether its disk was copied before the store was. */
    private Optional<String> aheadOfCopiedDisk(String clusterId, StoreRecord record) {
        Marks original = markFile.marks();
        if (record.forkedFrom().equals(TableMark.NONE)
                || record.isBarred()
                || !config.roles().contains(Role.NODE)
                || original.tables().isEmpty()
                || original.clusterId().equals(clusterId)) {
            return Optional.empty();
        }
        int node = config.number(Setting.NODE_ID);
        return new TableReader(session)
                .load()
                .flatMap(table -> ForkedDisk.lacking(
                        original.newest(),
                        record.forkedFrom(),
                        table.member(node),
                        record.liveAtFork().contains(node)))
                .or(ownLedgers.shortLedger())
                .map(what -> Refusals.newerThanDisk(node, what));
    }

    private void accept(StoreRecord.Stored record, Marks marks, Witnesses ofThisRun) {
        accepted = record.value();
        markFile.foundIn(session.location(), marks);
        if (config.roles().contains(Role.NODE)) {
            boolean hasMarks = !marks.tables().isEmpty();
            ofThisRun.add(new WitnessQuorum.Witness(config.number(Setting.NODE_ID), hasMarks), record);
        }
        session.trust().checked(record);
    }

    private StoreRecord accepted() {
        return Objects.requireNonNull(accepted);
    }

    private Witnesses witnesses(StoreRecord.Stored record) {
        if (witnesses == null) {
            witnesses = Witnesses.open(session, record);
        }
        return witnesses;
    }

    private String self() {
        return config.roles().contains(Role.NODE)
                ? "node " + config.number(Setting.NODE_ID)
                : "the coordinator at " + config.advertised(Setting.PEER_PORT);
    }

    /** The file names the addresses, so it means nothing in a copy that is started at others. */
    private boolean hasMoved() {
        try {
            return Files.readString(consentFile()).strip().equals(config.text(Setting.STORE_MEMBERS));
        } catch (IOException absent) {
            return false;
        }
    }

    private Path consentFile() {
        return config.dataDir().resolve("store-moved-to");
    }
}
