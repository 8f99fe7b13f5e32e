package io.cleave.server.kafka.api;

import it.unimi.dsi.fastutil.HashCommon;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;

/**
 * Entries for the responses that Kafka's classes keep in a hash table, probed linearly by the topic's name. Repeated or
 * colliding names make filling it cubic: seconds for 2,000. Nothing is looked up in a response here, so these hash by
 * their place.
 */
final class Unkeyed {
    private Unkeyed() {}

    static TopicProduceResponse produced(int place) {
        return new TopicProduceResponse() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    static MetadataResponseTopic described(int place) {
        return new MetadataResponseTopic() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    static DeletableTopicResult deleted(int place) {
        return new DeletableTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    static CreatableTopicResult created(int place) {
        return new CreatableTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    /** Neighbouring slots would form one long run, which is the very thing that is slow. */
    private static int scatter(int place) {
        return HashCommon.murmurHash3(place);
    }
}
