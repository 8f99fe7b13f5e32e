package io.cleave.server.admin.api;

import io.cleave.core.load.NamedLoad;
import java.util.List;

/** The load of one topic, group or tenant, estimated from a sample of the requests. */
public record NamedLoadView(String name, LoadView load) {
    public static List<NamedLoadView> of(List<NamedLoad> loads) {
        return loads.stream()
                .map(each -> new NamedLoadView(each.name(), LoadView.of(each.load())))
                .toList();
    }
}
