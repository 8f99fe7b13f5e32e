package io.cleave.server.admin;

import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.TopicListView;
import io.cleave.server.admin.http.HttpCall;

/** Lists topics a page at a time. The owners know them, so any candidate can, with or without the lease. */
final class TopicPages {
    private final Candidate candidate;

    TopicPages(Candidate candidate) {
        this.candidate = candidate;
    }

    TopicListView page(HttpCall call) {
        ListPage page = ask(queryOf(call));
        return new TopicListView(
                page.names(),
                page.next().isPresent() ? HashRange.format(page.next().getAsLong()) : "");
    }

    TopicInfo find(String name) {
        if (!TopicNames.isLegal(name)) {
            throw AdminException.invalid(TopicNames.RULE);
        }
        return ask(ListQuery.page(name, TopicNames.hash(name), 1)).topics().stream()
                .filter(topic -> topic.name().equals(name))
                .findFirst()
                .orElseThrow(() -> AdminException.unknown("there is no topic " + name));
    }

    private ListPage ask(ListQuery query) {
        ListPage page = candidate.listTopics(query).join();
        if (page.isStuckAt(query.from())) {
            throw AdminException.unavailable(
                    "no owner answers for the topics at hash %s; 'cleave status' says why. Ask again with the same cursor"
                            .formatted(HashRange.format(query.from())));
        }
        return page;
    }

    private static ListQuery queryOf(HttpCall call) {
        String prefix = call.parameter("prefix").orElse("");
        if (!ListQuery.isLegalPrefix(prefix)) {
            throw AdminException.invalid("no topic can have that prefix: " + TopicNames.RULE);
        }
        long limit = call.parameter("limit")
                .map(text -> HttpCall.number(text, "'limit'"))
                .orElse((long) ListQuery.MAX_PAGE_NAMES);
        if (limit == 0) {
            throw AdminException.invalid("'limit' must be at least 1");
        }
        long from = call.parameter("cursor").map(Orders::hash).orElse(ListQuery.START);
        return ListQuery.page(prefix, from, limit);
    }
}
