# n-pages7: Firefox froze in about one join of four

**Found by** a tester (a model) of the clients and pages.

**Symptom.** The tab stayed on "Connecting", with its main thread blocked.

**Cause.** The page read `AudioContext.outputLatency` every 200 ms. Firefox queries the audio device for it on the main thread, and can
deadlock.

**Fix.** In Firefox the page assumes 40 ms instead. None of 20 joins with the original steps froze.

**Test.** `TestFirefoxPlaysFromAChromiumPageAndSuppliesOne` expects no read of the property.

**Cost.** In Firefox the picture leads the sound on a slow output device, such as Bluetooth headphones.
