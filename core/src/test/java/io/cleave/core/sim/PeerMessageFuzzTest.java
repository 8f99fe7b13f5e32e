package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.FuzzTarget;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.format.Formats;
import io.cleave.core.gossip.TableFollower;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Reader;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Any bytes from a peer are a message or are refused, and no gossip does more harm than to break a rule of the table.
 */
class PeerMessageFuzzTest extends FuzzTarget {
    private static final SeedInputs RUN = new SeedInputs();
    private static final Address PEER = new Address("peer", 1);

    @Override
    protected Stream<byte[]> seeds() {
        Stream<Message> rare = Stream.of(
                new Gossip.WholeTable(RUN.table().snapshot()),
                new Gossip.Commits(RUN.commits()),
                new Directory.Manage(
                        1,
                        List.of(TopicOrder.of(
                                TopicAction.DELETE, PartitionRef.named("t").inLife(1)))),
                new Directory.Managed(1, List.of(TopicResult.of(Outcome.OK))),
                new Directory.ListTopics(
                        1, HashRange.ALL, List.of("t"), List.of(), 1, new Reader("h", "c", List.of(""))),
                new Directory.Listed(1, HashRange.ALL, List.of(new TopicInfo("t", 1, 1))),
                new Directory.NotListed(1, 2),
                new Control.StaleFence(1, 2));
        return Stream.concat(rare, RUN.messages.stream())
                .map(message -> Formats.MESSAGE.encode(message))
                .collect(Collectors.toMap(bytes -> bytes.length, bytes -> bytes, (first, other) -> first, TreeMap::new))
                .values()
                .stream();
    }

    @Override
    protected void check(byte[] bytes) {
        Message message;
        try {
            message = Formats.MESSAGE.decode(bytes);
        } catch (MalformedException refused) {
            return;
        }
        byte[] again = Formats.MESSAGE.encode(message);
        assertThat(Formats.MESSAGE.encode(Formats.MESSAGE.decode(again))).isEqualTo(again);
        if (message instanceof Gossip gossip) {
            follow(gossip, Table.UNSEEDED);
            follow(gossip, RUN.cluster.store.tableAt(3));
        }
    }

    private static void follow(Gossip gossip, Table known) {
        TableFollower follower = new TableFollower(
                new Address("node0", 1),
                (to, sent) -> {},
                RUN.cluster.nodes.get(0),
                new SplittableRandom(1),
                Duration.ZERO,
                id -> true);
        follower.learn(known);
        try {
            follower.receive(PEER, gossip);
        } catch (IllegalStateException brokenRule) {
            assertThat(brokenRule.getMessage()).isNotBlank();
        }
        follower.askAround();
        assertThat(follower.table().version()).isGreaterThanOrEqualTo(known.version());
    }
}
