package io.cleave.lab.net;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Pointer;

/** The packet filter, through its library: starting nft(8) would take longer than a cutover lasts. */
final class Nftables {
    interface Api extends Library {
        Pointer nft_ctx_new(int flags);

        int nft_ctx_buffer_error(Pointer context);

        String nft_ctx_get_error_buffer(Pointer context);

        int nft_run_cmd_from_buffer(Pointer context, String commands);
    }

    private final Api api;
    private final Pointer context;

    Nftables() {
        try {
            api = Native.load("libnftables.so.1", Api.class);
        } catch (UnsatisfiedLinkError e) {
            throw Sandbox.missing("there is no libnftables");
        }
        context = api.nft_ctx_new(0);
        api.nft_ctx_buffer_error(context);
        run("add table ip rehearsal; delete table ip rehearsal");
    }

    /** One transaction. */
    synchronized void run(String commands) {
        if (api.nft_run_cmd_from_buffer(context, commands) != 0) {
            throw Sandbox.missing("nftables says " + api.nft_ctx_get_error_buffer(context));
        }
    }
}
