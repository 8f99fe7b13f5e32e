package io.cleave.server.admin;

import io.cleave.core.table.Retention;
import java.util.List;

/** What a size limit would delete now. It errs towards too much, because an operator confirms by it. */
record SizeForecast(long fullestBytes, long goneBytes) {
    private static final int COPIES = 3;

    /** What goes from a disk that is over the limit also goes from the disks with its other copies, however empty. */
    static SizeForecast of(List<Long> bytesByDisk, Retention wanted) {
        long fullest = 0;
        long total = 0;
        long excess = 0;
        for (long bytes : bytesByDisk) {
            fullest = Math.max(fullest, bytes);
            total += bytes;
            excess += wanted.isExceededBy(bytes) ? bytes - wanted.targetBytes() : 0;
        }
        if (excess == 0) {
            return new SizeForecast(fullest, 0);
        }
        // The oldest records of all disks go at most as far as the fullest one needs.
        double share = 1 - (double) wanted.targetBytes() / fullest;
        return new SizeForecast(fullest, Math.min(COPIES * excess, (long) (share * total)));
    }
}
