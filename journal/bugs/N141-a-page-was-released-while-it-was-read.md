# A gateway released a page of requests while another worker read it

- **Status.** Fixed.
- **Found by** the race detector, on the real nodes of the README's demo.
- **Cause.** To decide whether to leave a resend to another gateway, a worker reads the ages of the pages that are being served. A page went back to its pool as soon as it was answered, without the lock.
- **Fix.** A batch's pages are released together, under the lock, once all have been answered.
- **A first try** released each under the lock. That silenced the detector, but the page stayed in its batch's list, where it could be read after it had been reused.
