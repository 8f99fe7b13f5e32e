package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Commit;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.http.HttpCall;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private long newest = 2000;
    private long commitsRead;

    private final History history = new History(new AdminServerTest.Standby() {
        @Override
        public long committedVersion() {
            return newest;
        }

        @Override
        public List<Commit> commitsAfter(long version, int limit) {
            commitsRead += limit;
            return LongStream.rangeClosed(version + 1, version + limit)
                    .mapToObj(each -> new Commit(
                            each, 1, 1, each, 0, "ada", each % 500 == 1 ? "a split" : Commit.NOTED, List.of()))
                    .toList();
        }
    });

    @Test
    void aConsoleThatAsksAgainHasOnlyTheNewCommitsRead() {
        assertThat(ask()).map(CommitView::version).containsExactly(1L, 501L, 1001L, 1501L);
        commitsRead = 0;
        newest += 3;

        assertThat(ask()).map(CommitView::version).containsExactly(1L, 501L, 1001L, 1501L, 2001L);
        assertThat(commitsRead).isEqualTo(3);
    }

    private List<CommitView> ask() {
        return history.newest(new HttpCall("GET", "/v1/history?limit=7", new byte[0], "ada", "", ""));
    }
}
