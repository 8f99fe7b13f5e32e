package io.cleave.server.loss;

import java.io.IOException;

/** Where a witness reports that a log ends before entries that were acknowledged. */
public interface Losses {
    /**
     * Only the first report of a witness about a log counts. It may block.
     *
     * @param subject names the witness and the log, and is fit for a file's name
     * @return false once an operator has dismissed it
     */
    boolean report(String subject, String text) throws IOException;
}
