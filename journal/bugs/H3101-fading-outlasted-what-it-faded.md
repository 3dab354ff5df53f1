# H3101, H3103: fading outlasted the share, and ate the next response

- **Status.** Mended

A tester raised a battery's reserve, so that it began to fade. Under FCR-N, the lease then ended, and the battery charged at 755 W against a wish of 0 W, even after an opt-out.
Under FCR-D, the reserve was put back and 3,060 W were armed again, but the next dip got 2,345 W.

**Cause.** Fading takes a mean of the last five minutes off what the curve asks for. That mean ran on after the share or the response had ended, and no offer knew of it.

**Fix.** The mean is forgotten with the share, or once the response is over and the energy is back. While any of it is left, the slice is not offered. The line is cut to its share, whatever has faded.

The tests are `TestFadingEndsWithTheShare` and `TestWhatIsOfferedAfterFadingIsGiven`.

**Cost.** A battery whose energy comes back in mid-response stays off offer until that ends, or for five minutes. The gradual return within a response, which the Nordic rules ask for, is kept.
