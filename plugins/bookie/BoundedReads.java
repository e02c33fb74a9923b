package driftwood;

import io.netty.buffer.ByteBufAllocator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;

/**
 * Limits the buffer that an entry is read into.
 *
 * <p>BookKeeper allocates as much as the size in the entry log says. If that is damaged, the bookie
 * would run out of memory and exit whenever repair asked for the entry. With a buffer that is too
 * small the read comes up short, which is an I/O error, and repair replaces the entry.
 */
record BoundedReads(ByteBufAllocator allocator) implements InvocationHandler {
    /** Far above any entry: see {@code MAX_PAYLOAD_BYTES} in {@code crates/bookkeeper/src/proto/wire.rs}. */
    private static final int MAX_BYTES = 32 << 20;

    static void install(DefaultEntryLogger logs) {
        try {
            var field = DefaultEntryLogger.class.getDeclaredField("allocator");
            field.setAccessible(true);
            var handler = new BoundedReads((ByteBufAllocator) field.get(logs));
            Class<?>[] interfaces = {ByteBufAllocator.class};
            field.set(logs, Proxy.newProxyInstance(ByteBufAllocator.class.getClassLoader(), interfaces, handler));
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("this is not the BookKeeper that Driftwood was built for", error);
        }
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
        if (method.getName().equals("buffer") && args != null && (int) args[0] > MAX_BYTES) {
            return allocator.buffer(MAX_BYTES, MAX_BYTES);
        }
        try {
            return method.invoke(allocator, args);
        } catch (InvocationTargetException error) {
            throw error.getCause();
        }
    }
}
