package io.cleave.core.passing;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request, whose batches may go different ways. */
final class Request {
    /** Its place among its connection's. */
    final long number;

    /** How things stood when it came. */
    final Places places;

    final long arrivedAtNanos;
    final List<Append> appends;
    final Lane.Producer producer;
    private final Consumer<List<Appended>> answer;
    private @Nullable List<@Nullable Appended> results;
    private int missing;

    Request(
            long number,
            Places places,
            long nowNanos,
            List<Append> appends,
            Lane.Producer producer,
            Consumer<List<Appended>> answer) {
        this.number = number;
        this.places = places;
        arrivedAtNanos = nowNanos;
        this.appends = appends;
        this.producer = producer;
        this.answer = answer;
        missing = appends.size();
    }

    long ring() {
        return places.table.ringVersion();
    }

    void finishAll(List<Appended> all) {
        answer.accept(all);
    }

    void finish(int place, Appended result) {
        if (results == null) {
            results = new ArrayList<>(Collections.nCopies(appends.size(), null));
        }
        results.set(place, result);
        if (--missing == 0) {
            answer.accept(results);
        }
    }
}
