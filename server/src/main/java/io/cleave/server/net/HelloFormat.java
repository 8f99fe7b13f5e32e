package io.cleave.server.net;

import io.cleave.core.format.Format;
import io.cleave.core.format.RingMapper;
import io.cleave.core.proto.HelloProto;

/** The first frame on a peer connection, to and from {@code hello.proto}. */
final class HelloFormat {
    static final Format<Hello> HELLO =
            Format.of("the hello", HelloProto.Hello.parser(), HelloFormat::toProto, HelloFormat::fromProto);

    private HelloFormat() {}

    private static HelloProto.Hello toProto(Hello hello) {
        return HelloProto.Hello.newBuilder()
                .setClusterId(hello.clusterId())
                .setFrom(RingMapper.toProto(hello.from()))
                .setTo(RingMapper.toProto(hello.to()))
                .setBulk(hello.bulk())
                .build();
    }

    private static Hello fromProto(HelloProto.Hello proto) {
        return new Hello(
                proto.getClusterId(),
                RingMapper.fromProto(proto.getFrom()),
                RingMapper.fromProto(proto.getTo()),
                proto.getBulk());
    }
}
