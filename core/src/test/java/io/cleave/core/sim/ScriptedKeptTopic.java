package io.cleave.core.sim;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.sim.KeyedBatches.Row;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One topic of a scenario, with all that was written to it. */
final class ScriptedKeptTopic {
    private final Scenario s;
    private final PartitionRef ref;
    private final KeptRecords records;

    ScriptedKeptTopic(Scenario s, String name) {
        this.s = s;
        ref = PartitionRef.named(name);
        records = new KeptRecords(s.world, name);
    }

    long ownersLog() {
        return s.partitionOf(ref.topic()).owner().logId();
    }

    /** Its key is its offset. */
    void append(int offset) {
        Row row = records.add(offset, false);
        ByteBuffer batch = ByteBuffer.wrap(KeyedBatches.encode(offset, List.of(row)));
        Append append = new Append(ref, true, Append.NO_PRODUCER, 0, -1, 1, row.timestamp(), batch).withKeys();
        s.<List<Appended>>awaitAnswer(
                answer -> owner().call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
    }

    void move() {
        s.start(new OperatorRequest.Move(
                s.partitionOf(ref.topic()).id(), List.of(), new Split.Terms(0, false, -1, "operator", ""), false));
        s.awaitRest();
    }

    void configure(Map<TopicSetting, Long> settings) {
        TopicOrder edit = TopicOrder.toConfigure(ref, new SettingsEdit(settings, Set.of()));
        TopicOrder ticketed = edit.withTicketFrom(s.order(owner(), edit));
        while (s.order(owner(), ticketed).outcome() != Outcome.OK) {
            s.world.runFor(World.SECOND / 10);
        }
    }

    KeptView view() {
        List<TopicStateResult> seen = s.awaitAnswer(answer ->
                owner().call(broker -> broker.readState(Broker.NO_RING, owner().nanos(), List.of(ref), answer)));
        return (KeptView) Objects.requireNonNull(seen.get(0).view());
    }

    /** Checks each, as if all that has been released were gone. */
    int countRecords() {
        return records.check(view(), s.cluster.fakeLogs().unreleased(), s.world.now())
                .size();
    }

    private NodeHost owner() {
        return s.ownerOf(ref.topic());
    }
}
