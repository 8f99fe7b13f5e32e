package io.cleave.server.store.member;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.Keys;
import io.cleave.server.store.MemberRecord;
import io.cleave.server.util.ConfigException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** The store's members, numbered from 1, and the four ports that each listens on. */
record Ensemble(List<Address> members, int self, Optional<Keys> keys, String root) {
    private static final int CLIENTS = 0;
    private static final int FOLLOWERS = 1;
    private static final int ELECTIONS = 2;
    private static final int STARTUP_POLLS = 3;

    static Ensemble of(Config config) {
        List<Address> members = config.addresses(Setting.STORE_MEMBERS);
        int self = config.number(Setting.STORE_ID);
        if (members.size() % 2 == 0) {
            throw new ConfigException("store.members lists " + members.size() + " members; list 1, 3 or 5");
        }
        if (self < 1 || self > members.size()) {
            throw new ConfigException("store.id can't be " + self + ": it is from 1 to " + members.size());
        }
        return new Ensemble(members, self, config.keys(), config.text(Setting.STORE_ROOT));
    }

    int size() {
        return members.size();
    }

    InetSocketAddress clientAddress() {
        return address(self, CLIENTS);
    }

    static InetSocketAddress rollAddress(Address member) {
        return address(member, STARTUP_POLLS);
    }

    Address member(int id) {
        return members.get(id - 1);
    }

    /** See {@link ConfigCheck}. It may look names up. */
    Optional<String> conflictWith(MemberRecord record, boolean moved, Path dataDir) {
        return new ConfigCheck(record, self, members, Ensemble::isSameAddress)
                .conflict(moved, MemberDisk.folderIn(dataDir), MemberDisk.movedFileIn(dataDir));
    }

    static boolean isSameAddress(Address one, Address other) {
        return one.equals(other) || address(one, CLIENTS).equals(address(other, CLIENTS));
    }

    QuorumMaj quorum() {
        Map<Long, QuorumPeer.QuorumServer> servers = new HashMap<>();
        for (int id = 1; id <= size(); id++) {
            servers.put((long) id, server(id, member(id)));
        }
        return new QuorumMaj(servers);
    }

    static QuorumPeer.QuorumServer server(int id, Address member) {
        return new QuorumPeer.QuorumServer(
                id, address(member, FOLLOWERS), address(member, ELECTIONS), address(member, CLIENTS));
    }

    private InetSocketAddress address(int id, int offset) {
        return address(member(id), offset);
    }

    private static InetSocketAddress address(Address member, int offset) {
        return HostNames.SYSTEM.resolve(new Address(member.host(), member.port() + offset));
    }
}
