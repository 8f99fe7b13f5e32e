package io.cleave.lab.traffic;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * Where a load's traffic goes just now, by its own account. So it needs no lease holder, isn't misled by an owner that has
 * fallen behind, and is the same for any version of the servers.
 */
public interface Heat {
    /** Of a machine that carries no load. */
    Heat NONE = new Heat() {
        @Override
        public Optional<Partition> busiest(Table table, HashRange within) {
            return Optional.empty();
        }

        @Override
        public List<Integer> relaysOf(int owner) {
            return List.of();
        }
    };

    /** The partition that gets the most of the range's traffic, by Cleave's measure of load. Empty if there is no such traffic. */
    Optional<Partition> busiest(Table table, HashRange within);

    /** The nodes through which writers have sent to this one in the last seconds, in order of id. */
    List<Integer> relaysOf(int owner);
}
