package io.cleave.server.kafka.order;

import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.function.Supplier;

/**
 * A node of commit 5ad369d tells every other of each change to a topic, and makes it only once all have answered and agree on
 * who is live. So during an upgrade from that commit its news is answered, though nothing is done with it. News of an edit or of a topic's
 * deletion isn't, which has that node keep the {@link UpgradeHold} too.
 */
public record FirstLevelNews(int self, Network network, Supplier<Table> tables) {
    public void receive(Address from, Directory message) {
        if (message instanceof Directory.Told told && !told.editsOrDeletes()) {
            long liveNodes = tables.get().members().stream()
                    .filter(Member::live)
                    .mapToLong(member -> Sender.hash(member.incarnation().logId()))
                    .sum();
            network.send(from, new Directory.Heard(told.id(), self, liveNodes));
        }
    }
}
