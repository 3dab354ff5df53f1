# H528: the JavaScript device answered the wrong side

Fixed. A tester of the homes' clients enrolled it in a fleet that answers rises. Its fallback was published as 50.2 to 50.5 Hz. It gave nothing there, and discharged 400 W at 49.5 Hz.

The protocol called the high side and 60 Hz optional, and did not say what a device that lacks them must do with such a credential. It gets no share, but its fallback still acts.
It must now refuse the credential, as this one does before it writes anything. That cost nothing that worked.

The test is in `device.test.js`.
