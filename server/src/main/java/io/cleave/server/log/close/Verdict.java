package io.cleave.server.log.close;

import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Answer;
import java.util.Collection;
import java.util.Collections;

/** Whether an entry belongs to a ledger that is being closed, judged by its fenced bookies' answers so far. */
enum Verdict {
    /** Some bookie has it. It may have been acknowledged, and keeping it is harmless if it wasn't. */
    PRESENT,
    /** It was never acknowledged, and now it never will be. */
    ABSENT,
    UNDECIDED;

    static Verdict of(int ensembleSize, Collection<Answer.Kind> answers) {
        if (answers.contains(Answer.Kind.HAS)) {
            return PRESENT;
        }
        int neverHad = Collections.frequency(answers, Answer.Kind.NEVER_HAD);
        int mayHaveLost = Collections.frequency(answers, Answer.Kind.MAY_HAVE_LOST);
        boolean tooFewLeftForQuorum = ensembleSize - neverHad < Ledger.quorum(ensembleSize);
        // An acknowledged entry was on two disks, so with one bad disk somebody would still have it.
        boolean nobodyHasIt = neverHad + mayHaveLost == ensembleSize;
        return tooFewLeftForQuorum || nobodyHasIt ? ABSENT : UNDECIDED;
    }
}
