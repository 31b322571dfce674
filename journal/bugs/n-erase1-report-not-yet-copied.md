# n-erase1: The erasure test did not wait for the other attendee's report

**Symptom.** In 1 of 25 runs, on an overloaded machine, the test said that the erased attendee was still named, or that the other was not.
That run's output did not say which.

**Cause.** Reports are saved every 5 s and copied every 10 s. The test waited until each server named the attendee to be erased, and
assumed that the same copy named the other. Starting the other after that copy gives the same message, with the erased name on no
running server. A copy that arrives after the erasure is redacted under the store's write lock, so no path was found that keeps a name.
The cause of the original run is therefore inferred.

**Fix.** The test waits for both names. Its assertions are unchanged.
