package io.cleave.server.kafka.wire;

import io.cleave.server.Sparingly;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Right;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in for a {@link Connection} until the client has shown a token by SASL PLAIN, and then leaves the pipeline. A
 * stranger gets a few small requests and a few seconds, and none of the node's budgets.
 */
final class Doorman extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(Doorman.class);
    private static final Sparingly COMPLAINTS = new Sparingly(Duration.ofSeconds(10));
    private static final String PLAIN = "PLAIN";
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int MAX_REQUESTS = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final short NEWEST_HANDSHAKE = 1;
    private static final short NEWEST_AUTHENTICATE = 2;

    private enum State {
        NEW,
        MECHANISM_AGREED,
        /** After a handshake of version 0, the proof comes as a frame without a header. */
        BARE_PROOF_NEXT,
        DONE
    }

    private final Keys keys;
    private final Supplier<ChannelHandler> connection;
    private State state = State.NEW;
    private int requests;
    private @Nullable Future<?> deadline;

    Doorman(Keys keys, Supplier<ChannelHandler> connection) {
        this.keys = keys;
        this.connection = connection;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        deadline = context.executor()
                .schedule(() -> refuse(context, "it showed no token in time"), PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (state == State.DONE || !context.channel().isActive()) {
            in.skipBytes(in.readableBytes());
        } else if (in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            if (length < 0 || length > MAX_REQUEST_BYTES || requests >= MAX_REQUESTS) {
                refuse(context, "it asked too much before showing a token");
            } else if (in.readableBytes() >= Integer.BYTES + length) {
                requests++;
                receive(
                        context,
                        ByteBufUtil.getBytes(in.skipBytes(Integer.BYTES).readSlice(length)));
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only the kind of failure, since the messages of some quote what was sent, which may be a token.
        Throwable root = Objects.requireNonNullElse(cause.getCause(), cause);
        refuse(context, root.getClass().getSimpleName() + "; this port takes SASL_SSL only");
    }

    private void receive(ChannelHandlerContext context, byte[] bytes) {
        if (state == State.BARE_PROOF_NEXT) {
            if (isProof(bytes)) {
                context.writeAndFlush(context.alloc().buffer().writeInt(0));
                admit(context);
            } else {
                refuse(context, "its token is not a client's");
            }
            return;
        }
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        ApiKeys api = ApiKeys.forId(frame.getShort(0));
        short version = frame.getShort(2);
        BoundedReader reader = new BoundedReader(frame);
        RequestHeaderData header = new RequestHeaderData(reader, api.requestHeaderVersion(version));
        if (api == ApiKeys.API_VERSIONS) {
            answerWithVersions(context, header);
        } else if (api == ApiKeys.SASL_HANDSHAKE && state == State.NEW) {
            agree(context, header, new SaslHandshakeRequestData(reader, version).mechanism());
        } else if (api == ApiKeys.SASL_AUTHENTICATE && state == State.MECHANISM_AGREED) {
            check(context, header, new SaslAuthenticateRequestData(reader, version).authBytes());
        } else {
            refuse(context, "it sent " + api.name + " before showing a token");
        }
    }

    private static void answerWithVersions(ChannelHandlerContext context, RequestHeaderData header) {
        ApiVersionsResponseData versions = Api.advertised();
        versions.apiKeys()
                .add(new ApiVersion().setApiKey(ApiKeys.SASL_HANDSHAKE.id).setMaxVersion(NEWEST_HANDSHAKE));
        versions.apiKeys()
                .add(new ApiVersion().setApiKey(ApiKeys.SASL_AUTHENTICATE.id).setMaxVersion(NEWEST_AUTHENTICATE));
        if (!Api.API_VERSIONS.speaks(header.requestApiVersion())) {
            versions.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            header.setRequestApiVersion((short) 0);
        }
        answer(context, header, versions);
    }

    private void agree(ChannelHandlerContext context, RequestHeaderData header, String mechanism) {
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(List.of(PLAIN));
        if (mechanism.equals(PLAIN)) {
            state = header.requestApiVersion() == 0 ? State.BARE_PROOF_NEXT : State.MECHANISM_AGREED;
        } else {
            response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        }
        answer(context, header, response);
    }

    private void check(ChannelHandlerContext context, RequestHeaderData header, byte[] proof) {
        SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
        if (isProof(proof)) {
            answer(context, header, response);
            admit(context);
        } else {
            response.setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                    .setErrorMessage("the password is not a client token of this cluster");
            answer(context, header, response);
            refuse(context, "its token is not a client's");
        }
    }

    /** PLAIN sends two names and a password, with zeros between. The token says who calls, so the names don't count. */
    private boolean isProof(byte[] plain) {
        String[] parts = new String(plain, StandardCharsets.UTF_8).split("\0", -1);
        return parts.length == 3
                && keys.holderOf(parts[2])
                        .filter(holder -> holder.right().includes(Right.CLIENT))
                        .isPresent();
    }

    private void admit(ChannelHandlerContext context) {
        context.pipeline().addLast(connection.get()).remove(this);
    }

    private void refuse(ChannelHandlerContext context, String why) {
        if (state != State.DONE && COMPLAINTS.isDue()) {
            LOG.warn("refused the client at {}: {}", context.channel().remoteAddress(), why);
        }
        state = State.DONE;
        context.close();
    }

    private static void answer(ChannelHandlerContext context, RequestHeaderData header, ApiMessage response) {
        context.writeAndFlush(Request.encode(
                        context.alloc()::ioBuffer, header.correlationId(), response, header.requestApiVersion()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
