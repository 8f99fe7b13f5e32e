package io.cleave.server.store.member;

import static io.cleave.server.store.LocalEnsemble.await;

import io.cleave.server.store.LocalEnsemble;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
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
            QuorumPeer leader = part(store, store.leader(), "peer");
            Leader term = leader.leader;

            // A leader is ahead of its followers until its term has had a write, and a session's start is one.
            store.connect().close();
            List<QuorumPeer> slow = List.of(part(store, 1, "peer"), part(store, 2, "peer"));
            await().during(Duration.ofMillis(200))
                    .until(() -> Stream.concat(slow.stream(), quick.stream())
                                    .map(QuorumPeer::getLastLoggedZxid)
                                    .distinct()
                                    .count()
                            == 1);

            // Members 1 and 2 can take no tree meanwhile. They can't win either, being no further than 3 and 4.
            first.betweenSnapshots(() -> second.betweenSnapshots(() -> {
                // A follower that rejoined the old term would stall before it had voted in the next.
                await().until(() -> {
                    MethodUtils.invokeMethod(term, true, "shutdown", "the test ends its term");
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
