package io.cleave.server.kafka.frozen;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls of 64-bit Linux with which one process ends another's connections. Java has none of them. */
final class Kernel {
    private static final long SYS_PIDFD_OPEN = 434;
    private static final long SYS_PIDFD_GETFD = 438;
    private static final int PR_SET_PTRACER = 0x59616d61;
    private static final int ESRCH = 3;
    private static final int EBADF = 9;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int TCP_ESTABLISHED = 1;
    private static final int TCP_LISTEN = 10;
    private static final short POLLIN = 1;
    private static final int POLLFD_BYTES = 8;
    private static final int ADDRESS_BYTES = 28;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private Kernel() {}

    /** Where only ancestors may take a process's descriptors, this lets that one and its children do so too. */
    static void shareSocketsWith(long pid) {
        prctl(PR_SET_PTRACER, pid, 0, 0, 0);
    }

    /** -1 if it has gone. */
    static int openProcess(int pid) {
        return unlessGone(syscall(SYS_PIDFD_OPEN, pid, 0, 0));
    }

    /** A copy of that process's descriptor if it is a TCP socket with this local port, or else -1. */
    static int borrowIfOnPort(int process, int descriptor, int port) {
        int copy = unlessGone(syscall(SYS_PIDFD_GETFD, process, descriptor, 0));
        if (copy < 0) {
            return -1;
        }
        byte[] address = new byte[ADDRESS_BYTES];
        if (tcpStateOf(copy) > 0
                && getsockname(copy, address, new int[] {ADDRESS_BYTES}) == 0
                && ByteBuffer.wrap(address).getChar(2) == port) {
            return copy;
        }
        close(copy);
        return -1;
    }

    static boolean isListening(int socket) {
        return tcpStateOf(socket) == TCP_LISTEN;
    }

    /** -1 if no connection waits. */
    static int acceptOn(int listener) {
        return accept(listener, null, null);
    }

    /**
     * Connecting to no address resets a connection for all who hold it, and drops what is unread, so no request acts after its client's
     * retry. One whose client has hung up is left as it is, since nobody waits there, and nobody would repeat its requests.
     */
    static boolean resetAndClose(int socket) {
        boolean isReset =
                tcpStateOf(socket) == TCP_ESTABLISHED && connect(socket, new byte[ADDRESS_BYTES], ADDRESS_BYTES) == 0;
        close(socket);
        return isReset;
    }

    /** One that has ended counts too. It is -1 if none is, and a negative timeout is none. */
    static int firstReadable(List<Integer> descriptors, int timeoutMs) {
        ByteBuffer asked =
                ByteBuffer.allocate(POLLFD_BYTES * descriptors.size()).order(ByteOrder.nativeOrder());
        for (int descriptor : descriptors) {
            asked.putInt(descriptor).putShort(POLLIN).putShort((short) 0);
        }
        poll(asked.array(), descriptors.size(), timeoutMs);
        for (int i = 0; i < descriptors.size(); i++) {
            if (asked.getShort(POLLFD_BYTES * (i + 1) - Short.BYTES) != 0) {
                return descriptors.get(i);
            }
        }
        return -1;
    }

    private static int tcpStateOf(int descriptor) {
        byte[] state = new byte[1];
        return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, state, new int[] {1}) == 0 ? state[0] : -1;
    }

    private static int unlessGone(long result) {
        int error = Native.getLastError();
        if (result < 0 && error != ESRCH && error != EBADF) {
            throw new LastErrorException(error);
        }
        return (int) result;
    }

    private static native long syscall(long number, long first, long second, long third);

    private static native int prctl(int option, long first, long second, long third, long fourth);

    private static native int getsockname(int socket, byte[] address, int[] length);

    private static native int getsockopt(int socket, int level, int name, byte[] value, int[] length);

    private static native int connect(int socket, byte[] address, int length);

    private static native int accept(int socket, byte @Nullable [] address, int @Nullable [] length);

    private static native int poll(byte[] descriptors, long count, int timeoutMs);

    private static native int close(int descriptor);
}
