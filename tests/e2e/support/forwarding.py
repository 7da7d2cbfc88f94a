"""A forwarded port, as a balancer, `ssh -L` or `docker run -p` makes."""
import select
import socket
import threading


class Forwarder:
    """Joins each caller of a listening socket to the socket that dial() gives.

    watch() sees each piece before it is passed on, and may hold it up.
    """

    def __init__(self, listener, dial, watch=lambda data: None):
        self.listener, self.dial, self.watch = listener, dial, watch
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        try:
            while True:
                caller = self.listener.accept()[0]
                threading.Thread(target=self.forward, args=[caller], daemon=True).start()
        except OSError:
            return

    def forward(self, caller):
        try:
            with caller, self.dial() as callee:
                other_end = {caller: callee, callee: caller}
                while True:
                    for end in select.select(other_end, [], [])[0]:
                        if not (data := end.recv(2**16)):
                            return
                        self.watch(data)
                        other_end[end].sendall(data)
        except OSError:
            return

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
