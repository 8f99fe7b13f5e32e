package io.cleave.server.kafka.fetch;

import io.cleave.core.Examples;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.common.DestinationHints;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

/** Pins the one client tag that only the server encodes. */
class DestinationsExamplesTest {
    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        Child child = new Child(1, HashRange.ALL, new Incarnation(0x0102, 1), Incarnation.NONE, 0, 0, 0);
        Split split = new Split(
                2,
                0,
                new Incarnation(5, 1),
                Phase.INTENT,
                List.of(child),
                new Split.Terms(0, false, -1, "", ""),
                0,
                new Split.Timeline(0, 0, 0, 0, ""));
        Table table = Table.UNSEEDED.apply(
                new Commit(1, 1, 1, 1, 0, "", "", List.of(new Change.Seed("", 1), new Change.PutSplit(split))));
        FetchResponseData response = new FetchResponseData();

        new DestinationHints(5, () -> table).attach(response);

        Examples examples = new Examples("destinations-tag.txt");
        response.unknownTaggedFields().forEach(field -> examples.add("tag " + field.tag(), field.data()));
        examples.check();
    }
}
