package io.cleave.lab.cluster;

import io.cleave.server.config.Role;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a cluster's processes are started with, beside the lab's own options.
 *
 * @param forCoordinators in addition
 */
public record JvmOptions(List<String> forAll, List<String> forCoordinators) {
    List<String> of(ServerProcess process) {
        return process.has(Role.COORDINATOR)
                ? Stream.concat(forAll.stream(), forCoordinators.stream()).toList()
                : forAll;
    }
}
