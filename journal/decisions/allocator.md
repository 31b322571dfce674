# One allocator for a cell's egress

The comparison is in progress.
