package io.cleave.core.sim;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A record of the simulated carrier. A batch is such records one after another.
 *
 * @param number counts its producer's records from 0
 */
record CarriedRecord(int member, int producer, int number) {
    static final String CARRIER = "family.";
    private static final int BYTES = 3 * Integer.BYTES;

    static PartitionRef refOf(int member) {
        return PartitionRef.named(CARRIER + member);
    }

    static ByteBuffer batchOf(List<CarriedRecord> records) {
        ByteBuffer batch = ByteBuffer.allocate(BYTES * records.size());
        records.forEach(each -> batch.putInt(each.member).putInt(each.producer).putInt(each.number));
        return batch.flip();
    }

    static List<CarriedRecord> allIn(ByteBuffer batch) {
        List<CarriedRecord> records = new ArrayList<>();
        for (ByteBuffer in = batch.duplicate(); in.hasRemaining(); ) {
            records.add(new CarriedRecord(in.getInt(), in.getInt(), in.getInt()));
        }
        return records;
    }

    /** A negative member stands for a bad key. */
    static KeyedParts divide(ByteBuffer batch) {
        Map<Integer, List<CarriedRecord>> byMember =
                allIn(batch).stream().collect(Collectors.groupingBy(CarriedRecord::member));
        List<KeyedParts.Part> parts = new ArrayList<>();
        byMember.forEach((member, records) -> parts.add(new KeyedParts.Part(
                refOf(member), records.size(), 0, batchOf(records).array())));
        return byMember.containsKey(-1) ? KeyedParts.refused(Outcome.NO_MEMBER) : new KeyedParts(Outcome.OK, parts);
    }
}
