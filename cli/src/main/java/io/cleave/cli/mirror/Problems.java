package io.cleave.cli.mirror;

import java.util.ArrayList;
import java.util.List;

/** Sentences for the operator. A family can have millions of members, so the rest are only counted. */
final class Problems {
    private static final int MOST_KEPT = 1000;

    private final List<String> kept = new ArrayList<>();
    private long count;

    void add(String sentence) {
        if (++count <= MOST_KEPT) {
            kept.add(sentence);
        }
    }

    long count() {
        return count;
    }

    List<String> sentences() {
        List<String> all = new ArrayList<>(kept);
        if (count > MOST_KEPT) {
            all.add("There are %d more.".formatted(count - MOST_KEPT));
        }
        return all;
    }
}
