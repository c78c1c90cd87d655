package clientconn

import "context"

// Interceptor wraps one connection to gateway. The client passes its outgoing frames to onSend,
// under its lock, and the socket passes its incoming frames to onReceive. send and deliver forward a
// frame, from any goroutine. deliver takes the client's lock, so onSend must not call it.
type Interceptor func(gateway int, send, deliver func(frame []byte)) (onSend, onReceive func(frame []byte))

type interceptorKey struct{}

// WithInterceptor returns a context with which Dial applies interceptor to each connection of its client.
// The interceptors that ctx already has stay nearer to the socket.
func WithInterceptor(ctx context.Context, interceptor Interceptor) context.Context {
	outer := getInterceptor(ctx)
	return context.WithValue(ctx, interceptorKey{}, Interceptor(func(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		var innerOnReceive func([]byte)
		send, onReceive = outer(gateway, send, func(frame []byte) { innerOnReceive(frame) })
		onSend, innerOnReceive = interceptor(gateway, send, deliver)
		return onSend, onReceive
	}))
}

func getInterceptor(ctx context.Context) Interceptor {
	if interceptor, isSet := ctx.Value(interceptorKey{}).(Interceptor); isSet {
		return interceptor
	}
	return func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) { return send, deliver }
}
