package io.cleave.core.node;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.Address;
import java.util.function.LongConsumer;

/** Gives what other owners say about items to the part of an owner that deals with it. */
final class OwnersMail {
    private OwnersMail() {}

    /** @param heardOfRing is told the ring version of a node that has answered */
    static void deliver(Owner owner, Address from, Message message, LongConsumer heardOfRing) {
        if (message instanceof Directory.Managed answer) {
            owner.topics.driver.receive(answer);
            owner.groups.pruner.receive(answer);
        } else if (message instanceof Fed fed) {
            owner.feeds.receive(from, fed);
        } else if (message instanceof Carried.Errands errands) {
            owner.members.receive(from, errands);
        } else if (message instanceof Carried.Recalls recalls) {
            owner.recalls.receive(from, recalls);
        } else if (message instanceof Carried.Replies replies) {
            heardOfRing.accept(replies.ringVersion());
            owner.carriers.receive(replies);
            owner.feeds.receive(replies);
            owner.recalls.receive(replies);
        } else if (message instanceof Transacted transacted) {
            heardOfRing.accept(
                    transacted instanceof Transacted.Replies replies ? replies.ringVersion() : Broker.NO_RING);
            owner.receive(from, transacted);
        } else if (message instanceof Directory.AskUptime question) {
            owner.uptime.receive(from, question);
        } else if (message instanceof Directory.Uptime answer) {
            owner.uptime.receive(answer);
        }
    }
}
