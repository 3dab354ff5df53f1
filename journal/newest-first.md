# The newest first

**Today** a gateway that is short of cores serves its newest requests first, and a device that gets no answer in a storm soon asks its home gateway again.
