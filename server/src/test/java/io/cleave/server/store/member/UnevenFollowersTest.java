package io.cleave.server.store.member;

import static io.cleave.server.store.LocalEnsemble.await;

import io.cleave.server.store.LocalEnsemble;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnevenFollowersTest {
    @Test
    void aFollowerThatHasTheTreeWaitsForThoseThatAreStillReceivingIt(@TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 5)) {
            store.stop(5);
            await().ignoreExceptions().until(() -> store.leader() < 5);
            store.awaitServing();
            List<QuorumPeer> quick = List.of(part(store, 3, "peer"), part(store, 4, "peer"));
            MemberDisk first = part(store, 1, "disk");
            MemberDisk second = part(store, 2, "disk");
            VerifyingPeer leader = part(store, store.leader(), "peer");

            // Members 1 and 2 can take no tree meanwhile. They can't win either, since that takes a third vote.
            first.betweenSnapshots(() -> second.betweenSnapshots(() -> {
                await().ignoreExceptions().until(() -> {
                    leader.dropFollowers(List.of(1, 2, 3, 4));
                    return !store.anyServes();
                });
                AtomicReference<@Nullable Follower> last = new AtomicReference<>();
                await().during(Duration.ofSeconds(4)).until(() -> {
                    Follower now = waitingWithTheTree(quick);
                    return Objects.equals(last.getAndSet(now), now) && now != null;
                });
            }));

            store.awaitServing();
        }
    }

    private static @Nullable Follower waitingWithTheTree(List<QuorumPeer> members) {
        return members.stream()
                .filter(each -> each.getZabState() == QuorumPeer.ZabState.SYNCHRONIZATION)
                .filter(each -> each.getSyncMode() == QuorumPeer.SyncMode.NONE)
                .map(each -> each.follower)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T part(LocalEnsemble store, int id, String field) throws IllegalAccessException {
        return (T) FieldUtils.readField(store.member(id), field, true);
    }
}
