package io.cleave.cli.terminal;

import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.NamedLoadView;
import java.util.List;
import java.util.function.Function;

/** A load and its parts, as every table shows them. */
public final class LoadColumns {
    private LoadColumns() {}

    public static <T> Columns<T> after(Columns<T> first, Function<T, LoadView> load) {
        return first.number("LOAD", load.andThen(LoadView::total))
                .number("APPENDS/S", load.andThen(LoadView::appendsPerSecond))
                .number("KIB/S IN", row -> load.apply(row).bytesInPerSecond() / 1024)
                .number("OUT", row -> load.apply(row).bytesOutPerSecond() / 1024)
                .number("READS/S", load.andThen(LoadView::readsPerSecond))
                .number("GROUP/S", load.andThen(LoadView::groupRequestsPerSecond));
    }

    /** Empty if there are none. */
    public static String ofNamed(String heading, List<NamedLoadView> loads) {
        return loads.isEmpty()
                ? ""
                : after(new Columns<NamedLoadView>().text(heading, NamedLoadView::name), NamedLoadView::load)
                        .of(loads);
    }
}
