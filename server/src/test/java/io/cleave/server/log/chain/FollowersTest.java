package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Member;
import io.cleave.server.log.Members;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowersTest {
    @Test
    void eachOfAThousandNodesFollowsAFewLogs() {
        Members members = Members.on(
                IntStream.range(0, 1000).mapToObj(node -> "m" + node / 40).toArray(String[]::new));
        Map<Integer, Integer> logsByNode = new HashMap<>();
        for (Member writer : members.table().members()) {
            List<Member> followers = Followers.of(writer.incarnation().logId(), members.table());
            assertThat(followers).hasSizeBetween(5, 7);
            followers.forEach(follower -> logsByNode.merge(follower.id(), 1, Integer::sum));
        }

        assertThat(logsByNode.values()).allMatch(logs -> logs < 20);
    }

    @Test
    void threeMachinesFollowEachLogThoughOneHasMostNodes() {
        Members members = Members.on("a", "a", "a", "a", "a", "a", "a", "a", "a", "a", "b", "c", "d")
                .evict(12);

        for (long logId = 1; logId < 100; logId++) {
            assertThat(Followers.of(logId, members.table()))
                    .map(member -> member.info().machine())
                    .contains("a", "b", "c")
                    .doesNotContain("d");
        }
    }
}
