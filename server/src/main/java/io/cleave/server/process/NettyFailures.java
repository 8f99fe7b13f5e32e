package io.cleave.server.process;

import io.cleave.core.Bugs;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;
import java.lang.reflect.Proxy;

/** Netty catches what a task or a listener throws, and tells only its logger. So the loggers of those classes report it. */
final class NettyFailures extends InternalLoggerFactory {
    @Override
    protected InternalLogger newInstance(String name) {
        InternalLogger logger = ((Slf4JLoggerFactory) Slf4JLoggerFactory.INSTANCE).newInstance(name);
        if (!name.startsWith(EventExecutor.class.getPackageName())) {
            return logger;
        }
        return (InternalLogger) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {InternalLogger.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(logger, arguments);
                    if (method.getName().equals("warn")
                            && arguments[arguments.length - 1] instanceof Throwable thrown) {
                        Bugs.report(thrown);
                    }
                    return result;
                });
    }
}
