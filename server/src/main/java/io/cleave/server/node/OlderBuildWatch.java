package io.cleave.server.node;

import io.cleave.core.table.Member;
import io.cleave.core.table.OlderBuilds;
import io.cleave.core.table.Table;
import io.cleave.server.process.FailStop;
import io.cleave.server.util.ConfigException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what a lease holder of an {@linkplain OlderBuilds older build} doesn't: it explains a node's wait, and ends a mix. */
final class OlderBuildWatch {
    private static final Logger LOG = LoggerFactory.getLogger(OlderBuildWatch.class);

    private final int self;
    private volatile boolean hasExplained;

    OlderBuildWatch(int self) {
        this.self = self;
    }

    void tableChanged(Table table) {
        List<Member> older = OlderBuilds.liveIn(table);
        Member own = table.member(self);
        if (older.isEmpty()) {
            return;
        }
        if (own != null
                && own.live()
                && !OlderBuilds.include(own.info())
                && OlderBuilds.haveJoinedAfter(own.incarnation(), table)) {
            FailStop.report(ConfigException.orPassingFault("a node that has just joined " + OlderBuilds.ADVICE));
        } else if (!hasExplained) {
            hasExplained = true;
            LOG.info(
                    "joins only once no node of a build before commit dd0c27e runs, and the lease holder runs this version");
        }
    }
}
