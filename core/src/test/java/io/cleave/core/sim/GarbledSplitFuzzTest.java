package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.FuzzTarget;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Changes bytes in the messages of a running split, so that they keep the ids that get them heard. A peer that lies can
 * make a split go wrong, but must not be able to crash a node or a coordinator.
 *
 * <p>The input is a list of edits of three bytes each: which message, where in it, and the new value.
 */
class GarbledSplitFuzzTest extends FuzzTarget {
    private static final int EDIT_BYTES = 3;

    @Override
    protected Stream<byte[]> seeds() {
        return Stream.of(new byte[0], new byte[] {3, 20, 1, 9, 30, -1});
    }

    /**
     * The found inputs name messages by number, and lose their aim when the simulation's course changes. This doesn't.
     */
    @Test
    void aChunkThatMakesNoSenseIsAskedForAgain() {
        Cluster cluster = SeedInputs.smallCluster();
        SeedInputs.startSplit(cluster);
        // Or the destination would turn to the source's log instead.
        cluster.fakeLogs().hidesLiveEnds = true;
        int[] chunks = {0};
        cluster.wire.drop(packet -> {
            if (!(packet.message() instanceof Handover.Chunk chunk) || ++chunks[0] > 2) {
                return false;
            }
            deliver(
                    cluster,
                    packet,
                    chunks[0] == 1
                            ? new Handover.Chunk(chunk.id(), Long.MAX_VALUE, chunk.stamp(), 0, new byte[0])
                            : new Handover.Chunk(chunk.id(), chunk.through(), chunk.stamp(), 1, new byte[] {1, 99}));
            return true;
        });
        // A source answers a first pull again only after a second.
        cluster.world.runFor(3 * World.SECOND);
        cluster.fakeLogs().hidesLiveEnds = false;
        cluster.settleAndReadBack();
        assertThat(chunks[0]).isGreaterThan(2);
    }

    @Override
    protected void check(byte[] edits) {
        Cluster cluster = SeedInputs.smallCluster();
        SeedInputs.startSplit(cluster);
        int[] sent = {0};
        cluster.wire.drop(packet -> {
            if (packet.message() instanceof Gossip || packet.from().equals(packet.to())) {
                return false;
            }
            Optional<Message> garbled = garble(packet.message(), sent[0]++, edits);
            garbled.ifPresent(message -> deliver(cluster, packet, message));
            return garbled.isPresent();
        });
        cluster.world.runFor(World.SECOND / 2);
    }

    private static void deliver(Cluster cluster, SimulatedNetwork.Packet packet, Message message) {
        cluster.hosts().stream()
                .filter(host -> host.address().equals(packet.to()))
                .forEach(host -> host.execute(() -> host.receive(packet.from(), message)));
    }

    private static Optional<Message> garble(Message message, int number, byte[] edits) {
        byte[] bytes = Formats.MESSAGE.encode(message);
        boolean changed = false;
        for (int at = 0; at + EDIT_BYTES <= edits.length; at += EDIT_BYTES) {
            if ((edits[at] & 0x3f) == number) {
                bytes[(edits[at + 1] & 0xff) % bytes.length] = edits[at + 2];
                changed = true;
            }
        }
        try {
            return changed ? Optional.of(Formats.MESSAGE.decode(bytes)) : Optional.empty();
        } catch (MalformedException refused) {
            return Optional.empty();
        }
    }
}
