package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupState;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GroupRelayTest {
    @Test
    void aGroupWhoseSubscriptionsDoNotFitIsStillDescribed() {
        GroupMember member = new GroupMember(
                "m", "", new GroupMember.Client("c", "h", 0, 0), List.of(), 0, Bytes.wrap(new byte[1300]));
        Subscriber subscriber = new Subscriber(member, Bytes.wrap(new byte[4000]));
        Description largest = new Description(
                GroupError.NONE, GroupState.STABLE, "consumer", "range", Collections.nCopies(2000, subscriber));
        List<Message> sent = new ArrayList<>();

        new GroupRelay(0, answering(largest), (to, message) -> sent.add(message), () -> Table.UNSEEDED)
                .receive(new Address("lister", 1), new Directory.PassedDescribe(1, "g", 4 << 20));

        assertThat(((Directory.Described) sent.get(0)).members())
                .hasSize(2000)
                .allMatch(each -> each.assignment().length == 1300);
    }

    @SuppressWarnings("unchecked")
    private static GroupBroker answering(Description description) {
        return (GroupBroker) Proxy.newProxyInstance(
                GroupBroker.class.getClassLoader(), new Class<?>[] {GroupBroker.class}, (proxy, method, arguments) -> {
                    ((Consumer<Description>) arguments[arguments.length - 1]).accept(description);
                    return null;
                });
    }
}
