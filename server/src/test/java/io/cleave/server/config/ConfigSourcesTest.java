package io.cleave.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigSourcesTest {
    private Optional<Path> file;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        file = Optional.of(Files.writeString(folder.resolve("cleave.properties"), """
                roles=node,coordinator,store
                host=0.0.0.0
                advertised.host=${HOSTNAME}.cleave
                node.id=${ORDINAL}
                node.zone=a
                store.id=auto
                store.members=cleave-0.cleave:9620,cleave-1.cleave:9620,cleave-2.cleave:9620
                oauth.claim=roles
                """));
    }

    @Test
    void oneFileGivesEachPodItsOwnIdsAndRoles() {
        Config member = Config.read(file, Map.of("HOSTNAME", "cleave-2"));
        Config other = Config.read(file, Map.of("HOSTNAME", "cleave-12"));

        assertThat(member.given()).containsEntry(Setting.NODE_ID, "2").containsEntry(Setting.STORE_ID, "3");
        assertThat(member.roles()).contains(Role.STORE);
        assertThat(other.nodeInfo().id()).isEqualTo(12);
        assertThat(other.roles()).containsExactlyInAnyOrder(Role.NODE, Role.COORDINATOR);
    }

    @Test
    void theEnvironmentHasTheLastWord_andAServicesVariablesHaveNone() {
        Config config = Config.read(
                file,
                Map.of(
                        "HOSTNAME", "cleave-0",
                        "CLEAVE_CONF_NODE_ZONE", "${ZONE}",
                        "ZONE", "$1${HOSTNAME}",
                        "CLEAVE_KAFKA_PORT", "tcp://10.0.0.1:9092"));

        assertThat(config.text(Setting.NODE_ZONE)).isEqualTo("$1${HOSTNAME}");
        assertThat(config.number(Setting.KAFKA_PORT)).isEqualTo(9092);
    }

    @Test
    void wordsMayBeInCapitals() {
        Config config = Config.read(
                file, Map.of("HOSTNAME", "cleave-1", "CLEAVE_CONF_SMALL", "True", "CLEAVE_CONF_STORE_ID", "AUTO"));

        assertThat(config.flag(Setting.SMALL)).isTrue();
        assertThat(config.number(Setting.STORE_ID)).isEqualTo(2);
    }

    @Test
    void aVariableThatWasFilledFromAFileMayEndInALineBreak() {
        assertThat(Config.read(file, Map.of("HOSTNAME", "cleave-1\r\n")).advertisedHost())
                .isEqualTo("cleave-1.cleave");
    }

    @Test
    void whatCouldGiveAProcessTheWrongIdentityIsRefused() {
        Map.of(
                        Map.<String, String>of(), "HOSTNAME, which isn't set",
                        Map.of("HOSTNAME", "cleave"), "such as cleave-2",
                        Map.of("HOSTNAME", "10.0.0.1"), "such as cleave-2",
                        Map.of("HOSTNAME", "cleave-1", "CLEAVE_CONF_NODEID", "1"), "names no setting",
                        Map.of("HOSTNAME", "cleave-1", "CLEAVE_CONF_DATA_DIR", "${V}/x", "V", ""), "V, which isn't set",
                        Map.of("HOSTNAME", "cleave-3", "CLEAVE_CONF_ROLES", "store"), "doesn't list cleave-3.cleave")
                .forEach((environment, reason) ->
                        assertThatThrownBy(() -> Config.read(file, environment)).hasMessageContaining(reason));
    }

    @Test
    void aGatewayTakesOnlyTheIdentitiesFromAServersFile() {
        assertThat(Config.readIdentities(file, Map.of()).given()).isEqualTo(Map.of(Setting.OAUTH_CLAIM, "roles"));
    }
}
