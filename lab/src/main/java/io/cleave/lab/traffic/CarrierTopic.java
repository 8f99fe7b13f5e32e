package io.cleave.lab.traffic;

import io.cleave.core.table.Family;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.FamilyView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicExistsException;

/** The carrier through which a workload's producers write, and the feed that its readers follow. */
final class CarrierTopic {
    static final int PARTITIONS = 16;

    private CarrierTopic() {}

    /** Empty unless they use one. */
    static Optional<String> nameIn(Workload workload) {
        String pattern = workload.topics().name();
        return Optional.of(pattern.substring(0, pattern.indexOf('{')))
                .filter(name -> workload.traffic().client().usesCarrier());
    }

    static void create(String name, Endpoints endpoints) throws InterruptedException {
        create(name, TopicSetting.CARRIER, endpoints);
    }

    static void declareFeed(String prefix, Endpoints endpoints, AdminClient operator) throws InterruptedException {
        Uuid id = create(Family.feedName(prefix), TopicSetting.FEED, endpoints);
        operator.addFamily(new FamilyView(prefix, false, id.toString(), PARTITIONS));
    }

    private static Uuid create(String name, TopicSetting kind, Endpoints endpoints) throws InterruptedException {
        try (Admin admin = Admin.create(endpoints.stockSettings(endpoints.nodes()))) {
            NewTopic topic = new NewTopic(name, PARTITIONS, (short) 3).configs(Map.of(kind.key(), "true"));
            try {
                return admin.createTopics(List.of(topic)).topicId(name).get();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof TopicExistsException)) {
                    throw e;
                }
                // Another machine of the load has been quicker.
                return admin.describeTopics(List.of(name))
                        .allTopicNames()
                        .get()
                        .values()
                        .iterator()
                        .next()
                        .topicId();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("the %s '%s' couldn't be created".formatted(kind.key(), name), e);
        }
    }
}
