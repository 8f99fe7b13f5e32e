package io.cleave.lab.traffic;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws an index with a chance in proportion to its weight. */
final class Weights {
    private final double[] sums;

    Weights(double[] weights) {
        sums = weights.clone();
        for (int i = 1; i < sums.length; i++) {
            sums[i] += sums[i - 1];
        }
    }

    double total() {
        return sums.length == 0 ? 0 : sums[sums.length - 1];
    }

    int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(sums, random.nextDouble() * total());
        return Math.min(found >= 0 ? found + 1 : -found - 1, sums.length - 1);
    }
}
