package io.cleave.server.store.member;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.store.LocalEnsemble;
import io.cleave.server.store.health.MemberHealth;
import io.cleave.server.store.health.MemberMonitor;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungLeaderTest {
    @Test
    void aLeaderWhoseDiskHangsStepsDownAndIsNamedUntilTheDiskAnswers(@TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3);
                MemberMonitor monitor = new MemberMonitor(store.configOf(1, Map.of()))) {
            int leader = store.leader();
            VerifyingPeer peer = (VerifyingPeer) FieldUtils.readField(store.member(leader), "peer", true);

            // Every write to the member's log takes this lock.
            synchronized (FieldUtils.readField(peer.getTxnFactory(), "txnLog", true)) {
                store.connect();
                await().until(() -> outside(monitor).equals(List.of(leader)));

                assertThat(store.member(leader).readinessProblem()).contains("its disk doesn't answer");
                store.connect();
            }
            await().until(() -> outside(monitor).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHungDiskIsNoticedAlthoughNothingIsWritten(boolean leads, @TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3);
                MemberMonitor monitor = new MemberMonitor(store.configOf(1, Map.of("roles", "store")))) {
            await().until(() -> outside(monitor).isEmpty());
            int hung = leads ? store.leader() : store.leader() % 3 + 1;
            MemberDisk disk = (MemberDisk) FieldUtils.readField(store.member(hung), "disk", true);

            synchronized (FieldUtils.readField(disk.probe(), "writing", true)) {
                await().until(() -> outside(monitor).equals(List.of(hung))
                        && monitor.members().get(hung - 1).refusal().equals("its disk doesn't answer"));

                assertThat(store.member(hung).readinessProblem()).contains("its disk doesn't answer");
                await().until(store::anyServes);
            }
            store.awaitServing();
            await().until(() -> outside(monitor).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskThatRefusesWritesIsNoticedAlthoughNothingIsWritten(boolean leads, @TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3);
                MemberMonitor monitor = new MemberMonitor(store.configOf(1, Map.of("roles", "store")));
                RandomAccessFile full = new RandomAccessFile("/dev/full", "rw")) {
            await().until(() -> outside(monitor).isEmpty());
            int failed = leads ? store.leader() : store.leader() % 3 + 1;
            DiskProbe probe = ((MemberDisk) FieldUtils.readField(store.member(failed), "disk", true)).probe();
            Object sound = FieldUtils.readField(probe, "file", true);

            FieldUtils.writeField(probe, "file", full, true);
            await().until(() -> outside(monitor).equals(List.of(failed))
                    && monitor.members().get(failed - 1).refusal().equals("its disk refuses writes"));
            assertThat(store.member(failed).readinessProblem()).contains("its disk refuses writes");
            await().until(store::anyServes);

            FieldUtils.writeField(probe, "file", sound, true);
            store.awaitServing();
            await().until(() -> outside(monitor).isEmpty());
        }
    }

    private static List<Integer> outside(MemberMonitor monitor) {
        return monitor.members().stream()
                .filter(member -> !member.isServing())
                .map(MemberHealth::id)
                .toList();
    }
}
