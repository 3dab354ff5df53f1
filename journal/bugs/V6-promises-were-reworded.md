# V6: promises were reworded to fit bugs

Fixed. A review of the checks that had been loosened since the first release found that the page of promises called open bugs "exceptions", and that 35 lines of the promise check's list were weaker than the pages that they came from.

Each had been written to describe what the system did, so a breach no longer read as one. Both have the stronger words again. A bug is now only in the known issues,
and what a checker does not judge is said under "how it is checked", and not as an exemption. No test can show this.
