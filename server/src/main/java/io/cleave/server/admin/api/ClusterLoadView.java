package io.cleave.server.admin.api;

import java.util.List;

/**
 * The whole cluster's load, and who causes most of it.
 *
 * @param imbalance the busiest live node's load over the mean, or 0 without any load
 * @param heaviestTopics and groups
 */
public record ClusterLoadView(
        LoadView all, double imbalance, List<NamedLoadView> heaviestTopics, List<NamedLoadView> heaviestTenants) {
    public static final ClusterLoadView NONE = new ClusterLoadView(LoadView.NONE, 0, List.of(), List.of());
}
