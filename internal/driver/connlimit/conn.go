package connlimit

import (
	"container/list"
	"context"
	"net"
	"sync"
)

// Conn is a connection that a Limiter counts until it is closed.
type Conn struct {
	*net.TCPConn
	limiter  *Limiter
	listener *listener

	// The limiter's mutex guards these fields. element is nil while the connection is protected or closed.
	element         *list.Element
	protectionCount int
	isClosed        bool
}

// Close implements net.Conn.
func (connection *Conn) Close() error {
	err := connection.TCPConn.Close()
	connection.limiter.mutex.Lock()
	defer connection.limiter.mutex.Unlock()
	connection.removeFromLimiter()
	return err
}

// removeFromLimiter needs the limiter's mutex.
func (connection *Conn) removeFromLimiter() {
	switch {
	case connection.isClosed:
	case connection.element != nil:
		connection.limiter.evictable.Remove(connection.element)
	default:
		connection.limiter.protectedCount--
	}
	connection.element, connection.isClosed = nil, true
}

// Protect exempts the connection from eviction until release or Close is called. It has no effect on a nil
// connection, or while the limiter protects as many as it may.
func (connection *Conn) Protect() (release func()) {
	if connection == nil {
		return func() {}
	}
	limiter := connection.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if connection.element != nil {
		if limiter.protectedCount >= limiter.maxCount-limiter.maxCount/unprotectedDivisor {
			return func() {}
		}
		limiter.evictable.Remove(connection.element)
		connection.element = nil
		limiter.protectedCount++
	}
	connection.protectionCount++
	return sync.OnceFunc(connection.releaseProtection)
}

// IsEvictable reports whether a new connection can cause this one, which may be nil, to be closed.
func (connection *Conn) IsEvictable() bool {
	if connection == nil {
		return false
	}
	connection.limiter.mutex.Lock()
	defer connection.limiter.mutex.Unlock()
	return connection.element != nil
}

func (connection *Conn) releaseProtection() {
	limiter := connection.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	connection.protectionCount--
	if connection.protectionCount == 0 && !connection.isClosed {
		connection.element = limiter.evictable.PushBack(connection)
		limiter.protectedCount--
	}
}

// Find returns the Conn that is connection or lies beneath its layers, such as TLS, or nil.
func Find(connection net.Conn) *Conn {
	if layer, isLayer := connection.(interface{ NetConn() net.Conn }); isLayer {
		return Find(layer.NetConn())
	}
	found, _ := connection.(*Conn)
	return found
}

type contextKey struct{}

// NewContext is the ConnContext of an http.Server whose handlers call ProtectRequest.
func NewContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, Find(connection))
}

// ProtectRequest protects the connection of the request with ctx until that request ends.
func ProtectRequest(ctx context.Context) {
	if connection, _ := ctx.Value(contextKey{}).(*Conn); connection != nil {
		context.AfterFunc(ctx, connection.Protect())
	}
}
