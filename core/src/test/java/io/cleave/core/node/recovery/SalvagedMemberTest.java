package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SalvagedMemberTest {
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final long FEED_LIFE = 7;

    @Test
    void offsetsThatWillBeUsedAgainDoNotCountAsFed() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FOURTH);
        Topic member = Topic.created("a.1");
        ItemCodec.write(member, 1, FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
        log.end();
        log.flushEntry();
        member.store(Append.copied(member.ref(), 5, 0, new byte[5]), log, 0);
        log.flushEntry();
        FedOffset.enrol(member, FEED_LIFE, log).moveTo(5, member, log);
        log.flushEntry();

        Replay replay = new Replay(LOG, HashRanges.ALL);
        replay.apply(0, entries.get(0));
        replay.passOver(1, new ItemMap());
        replay.apply(2, entries.get(2));

        Topic salvaged = Objects.requireNonNull(replay.takeTopics(HashRange.ALL).get(member.hash()));
        assertThat(salvaged.end()).isZero();
        assertThat(FedOffset.of(salvaged, FEED_LIFE))
                .returns(0L, FedOffset::fedTo)
                .returns(0L, FedOffset::owedFrom);
    }
}
