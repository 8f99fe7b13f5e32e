package io.cleave.core.node.serve;

import io.cleave.core.access.Scope;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.ConsumerTopics;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.item.ItemKind;
import io.cleave.core.item.ItemMap;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Reader;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.TopicInfo;
import java.util.LinkedHashSet;
import java.util.Set;

/** One slice of the unlisted names that a client subscribes to. A large group's subscriptions don't outlast a failover, so its assignments count too. */
final class ReadersTopics {
    /** Of members and names. */
    private static final int STEPS_PER_SLICE = 4096;

    /** As many names as a request may have. It bounds a turn of the node's thread. */
    private static final int MAX_STEPS = STEPS_PER_SLICE + (1 << 17);

    private final Directory.ListTopics question;
    private final Reader reader;
    private final GroupRequestHandler groups;
    private final Set<String> names = new LinkedHashSet<>();
    private int steps;

    ReadersTopics(Directory.ListTopics question, Reader reader, GroupRequestHandler groups) {
        this.question = question;
        this.reader = reader;
        this.groups = groups;
    }

    Directory.Listed scan(ItemMap items, HashRange range) {
        long last = range.last();
        for (RingItem group : items.items(ItemKind.GROUP, range)) {
            visit((Group) group);
            if (steps >= STEPS_PER_SLICE) {
                last = group.hash();
                break;
            }
        }
        return new Directory.Listed(
                question.id(),
                new HashRange(range.first(), last),
                names.stream().map(name -> new TopicInfo(name, 0, 0)).toList());
    }

    private void visit(Group group) {
        if (group.protocolType().equals(ConsumerTopics.PROTOCOL_TYPE)
                && Scope.matches(reader.groupPrefixes(), group.name())
                && group.members().stream().anyMatch(this::isReader)) {
            groups.subscribersOf(group).stream()
                    .filter(each -> isReader(each.member()))
                    .forEach(this::visit);
        }
        steps += 1 + group.members().size();
    }

    private boolean isReader(GroupMember member) {
        return member.client().id().equals(reader.clientId())
                && (member.client().host().equals(reader.host())
                        || reader.host().equals(Reader.ANY_HOST));
    }

    private void visit(Subscriber subscriber) {
        try {
            ConsumerTopics.inSubscription(subscriber.subscription(), this::add);
            ConsumerTopics.inAssignment(subscriber.member().assignment(), (name, partitions) -> add(name));
        } catch (MalformedException notAConsumers) {
            // Such a member reads no topic.
        }
    }

    private boolean add(String name) {
        if (Scope.matches(question.excluded(), name) && TopicNames.isLegal(name)) {
            names.add(name);
        }
        return ++steps < MAX_STEPS;
    }
}
