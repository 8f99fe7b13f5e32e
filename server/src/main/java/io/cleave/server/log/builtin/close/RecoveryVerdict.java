package io.cleave.server.log.builtin.close;

import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import java.util.Collection;
import java.util.Collections;

/** Whether an entry belongs to a ledger that is being closed, judged by its fenced bookies' answers so far. */
enum RecoveryVerdict {
    /** Some bookie has it. It may have been acknowledged, and keeping it is harmless if it wasn't. */
    PRESENT,
    /** It was never acknowledged, and now it never will be. */
    ABSENT,
    UNDECIDED;

    /** A table from before the ledger may list another process for the node. */
    static boolean mayAsk(Ledger ledger, Copy copy, Table table) {
        return table.version() >= Ledger.tableVersion(ledger.id()) && table.member(copy.node()) != null;
    }

    /**
     * What a bookie's answer is worth. A disk that has taken the place of the one that was written can't say what that
     * held. It is asked all the same, since repair may have filled it in a history that the store has lost.
     */
    static BookieAnswer worthOf(BookieAnswer answer, Copy copy, Table table) {
        if (answer.has() || answer.kind() == BookieAnswer.Kind.SILENT) {
            return answer;
        }
        if (copy.isReplaced(table)) {
            return BookieAnswer.without(
                    copy.isGivenUp(table) ? BookieAnswer.Kind.MAY_HAVE_LOST : BookieAnswer.Kind.REPLACED);
        }
        return answer;
    }

    static RecoveryVerdict of(int ensembleSize, Collection<BookieAnswer.Kind> answers) {
        if (answers.contains(BookieAnswer.Kind.HAS)) {
            return PRESENT;
        }
        int neverHad = Collections.frequency(answers, BookieAnswer.Kind.NEVER_HAD);
        int mayHaveLost = Collections.frequency(answers, BookieAnswer.Kind.MAY_HAVE_LOST);
        boolean tooFewLeftForQuorum = ensembleSize - neverHad < Ledger.quorum(ensembleSize);
        int replaced = Collections.frequency(answers, BookieAnswer.Kind.REPLACED);
        // An acknowledged entry was on two disks, so with one bad disk somebody would still have it. Two replaced disks
        // could have held it between them.
        boolean nobodyHasIt =
                neverHad + mayHaveLost + replaced == ensembleSize && replaced < Ledger.quorum(ensembleSize);
        return tooFewLeftForQuorum || nobodyHasIt ? ABSENT : UNDECIDED;
    }

    /**
     * For a ledger that has had a disk given up. That was its one bad disk, so any other that was replaced may hold an entry's last
     * copy, and only an operator may give it up too.
     */
    static RecoveryVerdict ofWrittenOff(int ensembleSize, Collection<BookieAnswer.Kind> answers) {
        return of(
                ensembleSize,
                answers.stream()
                        .filter(answer -> answer != BookieAnswer.Kind.REPLACED)
                        .toList());
    }
}
