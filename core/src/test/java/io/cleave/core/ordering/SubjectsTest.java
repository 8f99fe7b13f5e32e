package io.cleave.core.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteWriter;
import java.util.Collections;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SubjectsTest {
    private final Random random = new Random(1);

    @Test
    void aUnionOfManyActsAndIsWrittenLikeOneSetOfAllTheirKeys() {
        Set<Long> keys = someKeys();
        Subjects union = subjectsOf(keys);
        for (int step = 0; step < 1000; step++) {
            Set<Long> added = someKeys();
            Subjects more = subjectsOf(added);
            assertThat(union.overlaps(more)).isEqualTo(!Collections.disjoint(keys, added));
            assertThat(union.covers(more)).isEqualTo(keys.containsAll(added));

            union = step % 100 == 0 ? more.and(union) : union.and(more);
            keys.addAll(added);

            assertThat(bytesOf(union)).isEqualTo(bytesOf(subjectsOf(keys)));
        }
        assertThat(union.and(Subjects.WHOLE_ITEM)).isSameAs(Subjects.WHOLE_ITEM);
        assertThat(Subjects.WHOLE_ITEM.and(union)).isSameAs(Subjects.WHOLE_ITEM);
    }

    private Set<Long> someKeys() {
        return random.longs(random.nextInt(20) == 0 ? 40 : 2, -2000, 2000)
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Subjects subjectsOf(Set<Long> keys) {
        return Subjects.of(keys.stream().mapToLong(Long::longValue));
    }

    private static byte[] bytesOf(Subjects subjects) {
        ByteWriter out = new ByteWriter(0);
        subjects.writeTo(out);
        return out.toBytes();
    }
}
