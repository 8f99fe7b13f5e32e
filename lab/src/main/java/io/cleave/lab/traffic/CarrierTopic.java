package io.cleave.lab.traffic;

import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;

/** The carrier through which a workload's producers write. */
final class CarrierTopic {
    private static final int PARTITIONS = 16;

    private CarrierTopic() {}

    /** Empty unless they use one. */
    static Optional<String> nameIn(Workload workload) {
        String pattern = workload.topics().name();
        return Optional.of(pattern.substring(0, pattern.indexOf('{')))
                .filter(name -> workload.traffic().client().usesCarrier());
    }

    static void create(String name, Endpoints endpoints) throws InterruptedException {
        try (Admin admin = Admin.create(endpoints.stockSettings(endpoints.nodes()))) {
            admin.createTopics(List.of(new NewTopic(name, PARTITIONS, (short) 3).configs(Map.of("carrier", "true"))))
                    .all()
                    .get();
        } catch (ExecutionException e) {
            // Another machine of the load may have been quicker.
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw new IllegalStateException("the carrier '" + name + "' couldn't be created", e);
            }
        }
    }
}
