package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;

/**
 * Remembers that the cluster has had kept records, until a round that met none has been released. A backup from before their
 * deletion brings their topics back, and needs the records too. Below format level 6 the note lasts only for this term.
 */
final class KeptRecordsNote {
    private static final long NEVER = -1;

    private long lastHeardInRound = NEVER;

    void heard(Sweep sweep, Table table) {
        if (sweep.keptBytes() > 0
                || (!sweep.keepsNothing() && sweep.round() == table.rounds().number())) {
            lastHeardInRound = table.rounds().number();
        }
    }

    boolean stands(Table table) {
        return lastHeardInRound != NEVER || table.rounds().hadKeptRecords();
    }

    void storeIfNew(CommitDraft draft, Table table) {
        if (lastHeardInRound != NEVER
                && table.rounds().gated()
                && !table.rounds().hadKeptRecords()
                && table.formatLevel() >= FormatLevel.SIXTH) {
            draft.add(new Change.NoteKeptRecords(true));
            draft.because("backups lead to records that outlive their logs from now on");
        }
    }

    /** For the commit that releases the open round, which has waited for a backup from after its sweep. */
    void roundIsReleased(CommitDraft draft, Table table) {
        long round = table.rounds().number();
        if (lastHeardInRound < round) {
            if (table.rounds().hadKeptRecords()) {
                draft.add(new Change.NoteKeptRecords(false));
            }
            draft.onLanding(() -> lastHeardInRound = lastHeardInRound < round ? NEVER : lastHeardInRound);
        }
    }
}
