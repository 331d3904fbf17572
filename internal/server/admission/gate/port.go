package gate

import (
	"errors"
	"net"
	"sync"
)

// A port is a server's listening sockets, one for each of its addresses.
type port struct {
	first    *net.TCPListener
	accepted chan acceptance // nil if there will only ever be one
	closed   chan struct{}
	closing  sync.Once

	socketsMu sync.Mutex
	sockets   []*net.TCPListener
}

type acceptance struct {
	conn *net.TCPConn
	err  error
}

func newPort(sockets []*net.TCPListener, grows bool) *port {
	p := &port{first: sockets[0], sockets: sockets, closed: make(chan struct{})}
	if len(sockets) > 1 || grows {
		p.accepted = make(chan acceptance)
		for _, socket := range sockets {
			go p.feed(socket)
		}
	}
	return p
}

func (p *port) add(socket *net.TCPListener) {
	p.socketsMu.Lock()
	defer p.socketsMu.Unlock()
	select {
	case <-p.closed:
		_ = socket.Close() // there is nobody left to tell
	default:
		p.sockets = append(p.sockets, socket)
		go p.feed(socket)
	}
}

func (p *port) all() []*net.TCPListener {
	p.socketsMu.Lock()
	defer p.socketsMu.Unlock()
	return p.sockets
}

func (p *port) feed(socket *net.TCPListener) {
	for {
		conn, err := socket.AcceptTCP()
		select {
		case p.accepted <- acceptance{conn, err}:
		case <-p.closed:
			if conn != nil {
				_ = conn.Close() // there is nobody left to tell
			}
			return
		}
	}
}

func (p *port) accept() (*net.TCPConn, error) {
	if p.accepted == nil {
		return p.first.AcceptTCP()
	}
	select {
	case a := <-p.accepted:
		return a.conn, a.err
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// each does something to every socket.
func (p *port) each(do func(*net.TCPListener) error) (err error) {
	for _, socket := range p.all() {
		err = errors.Join(err, do(socket))
	}
	return err
}

// Addr implements net.Listener. It returns the first address.
func (p *port) Addr() net.Addr { return p.first.Addr() }

// Close implements net.Listener.
func (p *port) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return p.each((*net.TCPListener).Close)
}

func (p *port) filter(share float64) error {
	return p.each(func(socket *net.TCPListener) error { return filter(socket, share) })
}

func (p *port) ignoreStrangers(on bool) error {
	return p.each(func(socket *net.TCPListener) error { return ignoreStrangers(socket, on) })
}

func (p *port) drops() (all uint32) {
	for _, socket := range p.all() {
		all += drops(socket)
	}
	return all
}
