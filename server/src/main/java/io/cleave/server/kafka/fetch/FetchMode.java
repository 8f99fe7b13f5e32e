package io.cleave.server.kafka.fetch;

import io.cleave.common.CheckTags;
import io.cleave.server.kafka.wire.KafkaRequest;
import org.apache.kafka.common.message.FetchRequestData;

/** Who is fetching, which decides what a {@link Poll} must look at and what its answer says. */
enum FetchMode {
    /** A Kafka consumer. */
    STOCK,

    /** Cleave's own client, following many topics. It wants records and the topics' lives, and moves its topics by the ring. */
    LIVE,

    /** A gateway, which tells its readers where the topics end that an answer leaves out. */
    GATEWAY,

    /** A gateway that only wants to know whether the records that it holds are still the topics'. */
    CHECK;

    static FetchMode of(KafkaRequest request, FetchRequestData asked, Session session) {
        if (session.isLive()) {
            return LIVE;
        } else if (request.tags().ringVersion().isEmpty()) {
            return STOCK;
        }
        return CheckTags.isCheckOnly(asked.unknownTaggedFields()) ? CHECK : GATEWAY;
    }

    boolean isForGateway() {
        return this == GATEWAY || this == CHECK;
    }
}
