package io.cleave.cli;

import io.cleave.core.table.Phase;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.SplitView;

/** Follows a split to its end. It only reads, so stopping it does nothing to the split. */
final class SplitWatcher {
    private static final long POLL_MS = 50;
    private static final String CLEAR_LINE = "\r\033[K";

    private SplitWatcher() {}

    static int watch(SplitView first, AdminClient admin, Terminal terminal) throws InterruptedException {
        SplitView split = first;
        while (split.phase().isOpen()) {
            if (terminal.isLive()) {
                terminal.aside(CLEAR_LINE + SplitText.progress(split));
            }
            Thread.sleep(POLL_MS);
            split = admin.split(split.id());
        }
        terminal.aside(terminal.isLive() ? CLEAR_LINE : "");
        terminal.show(split, SplitText::outcome);
        return split.phase() == Phase.DONE ? ExitCodes.OK : ExitCodes.REFUSED;
    }
}
