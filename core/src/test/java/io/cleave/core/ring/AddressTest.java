package io.cleave.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddressTest {
    @Test
    void anIpv6AddressIsTakenWithBracketsOrWithoutAndIsWrittenWithThem() {
        assertThat(Address.parse("fd77::1:9640")).hasToString("[fd77::1]:9640");
        assertThat(Address.parse("[fd77::1]:9640")).hasToString("[fd77::1]:9640");
        assertThat(Address.parse("[fd77::1]:9640").withoutBrackets()).isEqualTo(new Address("fd77::1", 9640));
    }
}
