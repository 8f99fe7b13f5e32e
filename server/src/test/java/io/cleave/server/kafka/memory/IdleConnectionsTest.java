package io.cleave.server.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tenants at a port that takes 120 connections. */
class IdleConnectionsTest {
    private static final int MOST = 120;

    private final IdleConnections idle = new IdleConnections();
    private final Map<Principal, Integer> open = new HashMap<>();

    @Test
    void aTenantsOwnIdleConnectionsMakeWayForItFirst() {
        Principal other = tenant("other");
        Principal leaky = tenant("leaky");
        connect(other, 10, true);

        assertThat(connect(leaky, 1000, true)).isEqualTo(1000);

        assertThat(open.get(other)).isEqualTo(10);
        assertThat(open.get(leaky)).isLessThanOrEqualTo(free());
    }

    @Test
    void aGatewayLimitsATokenThatHasAScopeAtTheNodes() {
        Principal atGateway = new Principal("t", Scope.EVERYTHING, AuditLog.NONE);
        atGateway.connected(() -> {});

        atGateway.hasScopeAtNodes(Principal.digestOf(Scope.EVERYTHING).toString());
        assertThat(new IdleConnections().makeRoom(atGateway, 1)).isTrue();

        atGateway.hasScopeAtNodes("another digest");
        assertThat(new IdleConnections().makeRoom(atGateway, 1)).isFalse();
    }

    @Test
    void tenantsGetIntoAPortThatIsFullOfIdleConnectionsAndStillLeaveRoom() {
        connect(Principal.anonymous(AuditLog.NONE), MOST, true);

        assertThat(connect(tenant("one"), 1000, false)).isBetween(MOST / 3, MOST / 2);
        assertThat(connect(tenant("two"), 1000, false)).isBetween(MOST / 8, MOST / 4);

        assertThat(free()).isGreaterThanOrEqualTo(MOST / 4);
    }

    private static Principal tenant(String name) {
        Principal tenant = new Principal(name, Scope.EVERYTHING, AuditLog.NONE);
        tenant.setThrottles(new Throttles(bytes -> 0, bytes -> 0, bytes -> 0));
        return tenant;
    }

    private int free() {
        return MOST - open.values().stream().mapToInt(count -> count).sum();
    }

    /** Returns how many were admitted. */
    private int connect(Principal principal, int attempts, boolean goIdle) {
        int admitted = 0;
        for (int i = 0; i < attempts; i++) {
            if (idle.makeRoom(principal, free() - 1)) {
                Runnable close = new Runnable() {
                    @Override
                    public void run() {
                        principal.disconnected(this);
                        open.merge(principal, -1, Integer::sum);
                    }
                };
                principal.connected(close);
                open.merge(principal, 1, Integer::sum);
                idle.new Entry(principal.name(), close).setIdle(goIdle);
                admitted++;
            }
        }
        return admitted;
    }
}
