package io.cleave.server.kafka.common;

import it.unimi.dsi.fastutil.HashCommon;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;

/**
 * Entries for the responses that Kafka's classes keep in a hash table, probed linearly by the topic's name. Repeated or
 * colliding names make filling it cubic: seconds for 2,000. Nothing is looked up in a response here, so these hash by
 * their place.
 */
public final class Unkeyed {
    private Unkeyed() {}

    public static TopicProduceData toProduce(int place) {
        return new TopicProduceData() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static TopicProduceResponse produced(int place) {
        return new TopicProduceResponse() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static MetadataResponseTopic described(int place) {
        return new MetadataResponseTopic() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DeletableTopicResult deleted(int place) {
        return new DeletableTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static CreatableTopicResult created(int place) {
        return new CreatableTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DeleteRecordsTopicResult trimmedTopic(int place) {
        return new DeleteRecordsTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DeleteRecordsPartitionResult trimmedPartition(int place) {
        return new DeleteRecordsPartitionResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DeletableGroupResult deletedGroup(int place) {
        return new DeletableGroupResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static OffsetDeleteResponseTopic deletedOffsets(int place) {
        return new OffsetDeleteResponseTopic() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static OffsetDeleteResponsePartition deletedOffset(int place) {
        return new OffsetDeleteResponsePartition() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static AddPartitionsToTxnTopicResult addedTopic(int place) {
        return new AddPartitionsToTxnTopicResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static AddPartitionsToTxnPartitionResult addedPartition(int place) {
        return new AddPartitionsToTxnPartitionResult() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DescribeTransactionsResponseData.TopicData transactionsTopic(int place) {
        return new DescribeTransactionsResponseData.TopicData() {
            @Override
            public int hashCode() {
                return scatter(place);
            }
        };
    }

    public static DescribeProducersRequestData.TopicRequest producersTopic(int place) {
        return new DescribeProducersRequestData.TopicRequest() {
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
