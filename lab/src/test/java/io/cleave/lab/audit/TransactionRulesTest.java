package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.audit.TransactionHistory.FetchedOffset;
import io.cleave.lab.audit.TransactionHistory.Outcome;
import io.cleave.lab.audit.TransactionHistory.Reading;
import io.cleave.lab.audit.TransactionHistory.Seen;
import io.cleave.lab.audit.TransactionHistory.Transaction;
import io.cleave.lab.audit.TransactionHistory.Write;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class TransactionRulesTest {
    private static final TopicPartition WHOLE = new TopicPartition(TransactionHistory.WHOLE, 0);
    private static final TopicPartition COMPACTED = new TopicPartition(TransactionHistory.COMPACTED, 0);

    private final TransactionHistory history = new TransactionHistory();
    private final Transaction committed = ended(1, Outcome.COMMITTED);
    private final Write first = write(committed, WHOLE, 1);
    private final Write second = write(committed, WHOLE, 1);
    private final Write aborted = write(ended(2, Outcome.ABORTED), WHOLE, 1);
    private final Transaction unknown = ended(3, Outcome.UNKNOWN);
    private final Write third = write(unknown, WHOLE, 1);
    private final Write fourth = write(unknown, WHOLE, 1);

    @Test
    void anUnansweredCommitMayHaveActed() {
        read(Evidence.READ_BACK, first, second, third, fourth);
        read("slow", first);
        history.offsets.addAll(List.of(new FetchedOffset("w", 2, 1), new FetchedOffset("w", 3, 3)));
        assertThat(breaches()).isEmpty();
    }

    @Test
    void partOfATransactionIsNotEnough() {
        read(Evidence.READ_BACK, first, third);
        assertThat(breaches()).containsExactlyInAnyOrder("lost write", "torn transaction");
    }

    @Test
    void nothingOfAnAbortedTransactionMayShow() {
        read(Evidence.READ_BACK, first, second);
        read("tail", first, second, aborted, third);
        history.offsets.add(new FetchedOffset("w", 3, 3));
        assertThat(breaches()).containsExactly("aborted read", "aborted read", "wrong offset");
    }

    @Test
    void aReaderWaitsForTheCommit() {
        read(Evidence.READ_BACK, first, second);
        committed.commitAskedAt = 2;
        assertThat(breaches()).containsOnly("read before its commit");
    }

    @Test
    void aReaderGetsEachRecordOnceAndInItsPlace() {
        read(Evidence.READ_BACK, first, second);
        read("tail", second, first).seen().add(new Seen(9, second, 1));
        assertThat(breaches()).containsOnly("skipped", "reordered", "duplicated");
        history.acknowledged.put(first, 7L);
        assertThat(breaches()).contains("misplaced");
    }

    @Test
    void anAbortedValueReplacesNoCommittedOne() {
        write(committed, COMPACTED, 1);
        write(aborted.transaction(), COMPACTED, 1);
        read(Evidence.READ_BACK, first, second);
        assertThat(breaches()).containsExactly("lost write");
    }

    @Test
    void aTombstoneGoesOnlyWithItsKey() {
        Write value = write(committed, COMPACTED, 1);
        write(committed, COMPACTED, Write.TOMBSTONE);
        read(Evidence.READ_BACK, first, second);
        assertThat(breaches()).isEmpty();
        read(Evidence.READ_BACK, value);
        assertThat(breaches()).containsExactly("lost write");
    }

    private Transaction ended(long number, Outcome outcome) {
        Transaction transaction = history.begin("w", number);
        transaction.outcome = outcome;
        transaction.commitAskedAt = 0;
        transaction.hasOffset = true;
        return transaction;
    }

    private Write write(Transaction transaction, TopicPartition partition, int bytes) {
        Write write = history.add(transaction, partition, "key", bytes);
        history.acknowledged.put(write, (long) history.acknowledged.size());
        return write;
    }

    private Reading read(String reader, Write... writes) {
        Reading reading = history.read(reader, writes[0].partition(), 0);
        for (Write write : writes) {
            reading.seen().add(new Seen(history.acknowledged.getOrDefault(write, -1L), write, 1));
        }
        return reading;
    }

    private List<String> breaches() {
        return TransactionRules.check(history).stream()
                .map(finding -> finding.substring(0, finding.indexOf(':')))
                .toList();
    }
}
