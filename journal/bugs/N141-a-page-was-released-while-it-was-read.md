# A gateway released a page of requests while another worker read it

- **Status.** The race is fixed.
- **Found by** the race detector, on the real nodes of the README's demo.
- **Cause.** To decide whether to leave a resend to another gateway, a worker reads the ages of the pages that are being served. A page went back to its pool as soon as it was answered, without the lock.
- **Fix.** It is released under the lock.
- **What remains.** A released page stays in its batch's list until the whole batch is answered, and may have been reused by then. That can only misjudge which gateway answers a resend.
