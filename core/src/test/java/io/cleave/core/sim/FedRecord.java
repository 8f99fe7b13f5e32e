package io.cleave.core.sim;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A record of the simulated feed. A notice has {@link #NOTICE} as its producer, and the gap's first offset as its number. */
record FedRecord(PartitionRef member, long offset, CarriedRecord contents) {
    static final int NOTICE = -1;

    private static final int BYTES = 4 * Integer.BYTES + 2 * Long.BYTES;

    static final class Gatherer implements FeedBatch {
        /** It is then soon full, so that members' batches are often cut. */
        static final int FEW_RECORDS = 7;

        private final ByteBuffer bytes;

        Gatherer(int mostRecords) {
            bytes = ByteBuffer.allocate(mostRecords * BYTES);
        }

        @Override
        public long add(PartitionRef member, StoredBatch batch, long from) {
            for (FedRecord each : copiesOf(member, batch)) {
                if (each.offset >= from
                        && !put(member, each.offset, each.contents.producer(), each.contents.number())) {
                    return each.offset;
                }
            }
            return batch.end();
        }

        @Override
        public boolean addGap(PartitionRef member, long from, long to, long wallMillis) {
            return put(member, to - 1, NOTICE, (int) from);
        }

        @Override
        public int records() {
            return bytes.position() / BYTES;
        }

        @Override
        public long maxTimestamp() {
            return 0;
        }

        @Override
        public byte[] build() {
            return Arrays.copyOf(bytes.array(), bytes.position());
        }

        private boolean put(PartitionRef member, long offset, int producer, int number) {
            if (!bytes.hasRemaining()) {
                return false;
            }
            bytes.putInt(Integer.parseInt(member.topic().substring(CarriedRecord.CARRIER.length())))
                    .putInt(producer)
                    .putInt(number)
                    .putInt(member.index())
                    .putLong(member.life())
                    .putLong(offset);
            return true;
        }
    }

    boolean isNotice() {
        return contents.producer() == NOTICE;
    }

    private static List<FedRecord> copiesOf(PartitionRef member, StoredBatch batch) {
        List<FedRecord> copies = new ArrayList<>();
        if (KeyedBatches.isKeyed(batch)) {
            KeyedBatches.rowsOf(batch)
                    .forEach(row ->
                            copies.add(new FedRecord(member, row.offset(), new CarriedRecord(0, 0, row.value()))));
        } else {
            CarriedRecord.allIn(ByteBuffer.wrap(batch.batch()))
                    .forEach(each -> copies.add(new FedRecord(member, batch.offset() + copies.size(), each)));
        }
        return copies;
    }

    static List<FedRecord> allIn(ByteBuffer batch) {
        List<FedRecord> records = new ArrayList<>();
        while (batch.hasRemaining()) {
            CarriedRecord contents = new CarriedRecord(batch.getInt(), batch.getInt(), batch.getInt());
            PartitionRef member = CarriedRecord.refOf(contents.member())
                    .sibling(batch.getInt())
                    .inLife(batch.getLong());
            records.add(new FedRecord(member, batch.getLong(), contents));
        }
        return records;
    }
}
